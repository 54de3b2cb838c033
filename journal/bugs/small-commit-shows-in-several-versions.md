# A commit of under 4,096 wide rows shows in several versions

**Found by** an independent tester (a model) of the write path.

**How it showed.** A view's subscriber saw seven totals for one commit of 4,000 rows of 4 kB.

**Cause.** Only a shard's first piece had its epoch kept, and pieces are cut at 1 MiB.

**Fix.** All pieces are [prepared in one epoch](../atomic-commits.md).

**Test.** `CommitTest.wideRowsOfOneCommitShowInOneVersion`.

**Cost.** The epoch stays open until the last piece is prepared.
