# A local cluster does not start from its backup after a drain

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Four folders were copied, a node was drained, and the copies were put back. `cluster start` left that node out, and the others waited for it.

**Cause.** The mark `node-i.left` lies outside the folder, so that it outlasts the folder's loss. It outlasted the restore too.

**Fix.** That mark counts only while the node has no folder. A node that was removed while it was down gets the mark in its folder as well, and the outer one goes once the node is seen as a member.

**Test.** `FailoverTest.aBackupFromBeforeADrainStartsWithAllItsNodes`.

**Cost.** A node that an earlier release noted as removed may be started once more, and then ends by itself.
