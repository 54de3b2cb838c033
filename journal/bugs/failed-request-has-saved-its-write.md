# A request fails, and its write is saved

**Found by** an independent tester (a model) of the write path.

**How it showed.** Two statements under a time-out, of which the first changed no row, gave `57014` with the second saved. And a portal whose table had gained a column gave `0A000`, which drivers repeat, after its `UPDATE` was saved.

**Cause.** The last write went straight to the shards, and the commit of the empty workspace then looked at the time. A portal's columns were compared after it had run.

**Fix.** The empty workspace is discarded before such a write. The columns are compared before each try of a write. Joined values are no longer taken for a column that was added meanwhile.

**Tests.** `RequestsTest.aRequestThatTimesOutHasSavedNothing` and `aPortalWhoseColumnsHaveChangedSavesNothing`.

**Cost.** None.
