# A restored cluster loses new rows to checkpoints from before the restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Folders were put back whose `checkpoints/` was newer than their `inputs/`. The cluster started, and later lost acknowledged rows, or could not start again.

**Cause.** A delta is known by its epochs. The same epochs got other inputs, and the old deltas counted for them.

**Fix.** No delta can end in an epoch that its log has yet to close. A shard that has one does not go on, and the log says why. Dropping such deltas was not tried: a holder that returns later
could bring them back, unless a new history begins, which is what `salvage` does.

**Tests.** `DiskFaultsTest.logsThatAreOlderThanTheirCheckpointsAreNotGoneOnWith`, and `BackupTest` for the documented way.

**Cost.** None.

**Left.** Copies of running folders that are one epoch apart look like a crash: see [a part of a write](running-copies-split-a-write.md). A restored cluster cannot tell its start from any other, so it takes a subscriber's `AFTER` from the lost history.
