# After a restore, a removed node stops every `cluster start`

**Found by** an independent tester (a model) of the operator's tools. It is a regression of [an earlier fix](restore-skips-a-drained-node.md).

**How it showed.** A node of a local cluster was removed for its damaged folder. All folders were later backed up and put back. `cluster start` then launched that node, which stopped, and so it killed the others, each time.

**Cause.** A folder that is newer than the node's mark was taken for that of a member. But the backup may be from after the removal.

**Fix.** If a node that has been a member stops, the start fails only if the running nodes list it as one. Otherwise it is marked as removed again, once one of them is ready.

**Test.** `FailoverTest.aRemovedNodesDamagedFolderThatIsPutBackStopsNoStart`, which failed without the fix.

**Cost.** That node is launched once after each restore. The failure of a real member is reported once the others have their rosters, or after a minute.

**A first fix** asked only about nodes with the mark. The test, which stops the cluster just after the removal, still failed.

**In a new folder.** An independent tester (a model) of the fix put the node folders into a new `--dir`. The marks are not in them, so the damaged node passed for a new one that had failed to start. A start that finds no mark at all now counts each folder with an identity as a former member's. The test has that case too, which failed without the fix.
