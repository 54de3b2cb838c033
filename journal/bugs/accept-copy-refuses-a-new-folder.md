# `accept-copy` refused the command that `cluster start` had named

**Found by** an independent tester (a model) of the admitted gaps.

**How it showed.** Only the nodes' folders were copied into a new `--dir`, which then "is not the folder of a node or of a local cluster".

**Cause.** The command knew a cluster by its settings file.

**Fix.** It looks for the `node-N` folders themselves.

**Test.** `CopiedFoldersTest.theNodesFoldersAloneAreAcceptedAsACluster`, seen to fail.

**Cost.** None.
