# Two writers recorded a history's first snapshot twice

**Found by** CI, once, before the feature was released. Sixty repeats of that test did not show it again.

**How it showed.** With two writers of one history, as during a failover, the table had 103 rows where 102 were due.

**Cause.** A writer guards its commit by deleting the position's row and putting it back. A new history has no such row, and a delete of a missing row guards nothing.
The later put then read the position that the other writer had saved meanwhile, and replaced it.

**Fix.** After that put, the first commit checks that there is still no position. From then on the put's own guard holds.

**Test.** `HistoryTest.aFirstSnapshotThatAnotherWriterOvertakesIsNotRecorded` stops a writer between its reads. It repeats until a writer has stopped there with no position, and holds the next version back until that writer has tried to commit. Without the fix it failed in three runs of three.
