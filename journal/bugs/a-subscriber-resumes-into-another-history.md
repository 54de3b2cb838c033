# A subscriber resumes into another history after a restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** All folders went back to a backup. `SUBSCRIBE t AFTER` a version from after the backup gave no error, and the subscriber's copy kept 20 rows that the table had lost.
The same was seen after a `remove-node --force` that lost an epoch. A sink's bookmark is such a version too.

**Cause.** A version was the number of its epoch, and the restored cluster used those numbers again.

**Fix.** Versions skip ahead wherever epochs may have been lost. [The design](../versions-that-skip.md) has the options.

**Tests.** `BackupTest.aVersionThatARestoreLostIsRefusedAndOneFromBeforeARestartIsNot` and `NumberingTest`. The simulator's runs have the gaps, and its checker steps over them.

**Cost.** One more epoch at a first or cold start, not measured. A new notice, and 24 bytes in the recap for each cold start. Versions have 16 digits after the first cold start.
The error for a version that is no longer kept does not name it, since shards know only epochs.
