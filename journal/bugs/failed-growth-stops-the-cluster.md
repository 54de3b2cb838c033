# One new node that dies during `cluster start` takes a healthy cluster down

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three nodes grew to six. One newcomer was killed, the command killed the other two, and no majority was left.

**Cause.** `LocalCluster` ended all that it had launched, also nodes that had joined a running cluster.

**Fix.** It does so only if it has launched every member.

**Test.** Only the tester's script.

**Cost.** None.
