# A local cluster does not start from its backup after a drain

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Four folders were copied, a node was drained, and the copies were put back. `cluster start` left that node out, and the others waited for it.

**Cause.** The mark `node-i.left` lies outside the folder, so that it outlasts the folder's loss. It outlasted the restore too.

**Fix.** That mark does not count if the node has a folder that is newer, and it goes once the node is seen as a member.

**A first fix** wrote the mark into the removed node's folder too, and let the folder decide. Another independent tester (a model) removed a node whose disk was read-only, and `cluster stop` and `cluster start` then failed.

**Test.** `FailoverTest.aBackupFromBeforeADrainStartsWithAllItsNodes`.

**Cost.** A removed node whose folder has been touched since may be started once more, and then ends by itself.
