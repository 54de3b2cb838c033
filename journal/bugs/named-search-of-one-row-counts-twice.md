# A named `DELETE` that finds one row counts twice after a fault

**Found by** an independent tester (a model) of the core.

**How it showed.** A job queue took one row by `DELETE ... WHERE id IN (SELECT ... LIMIT 1)` under a name. After a fault, its repeat deleted a second.

**Cause.** A write of one row was taken to be whole by itself. But a named search also logs an empty piece on every other shard, and those went one by one. The repeat saved what it found on a shard that had missed its piece.

**Fix.** A named search is [committed whole](../atomic-commits.md) whatever it finds. So all shards know a repeat, or none, and two tries at once are rivals.

**Test.** `WritesTest.aNamedSearchOfOneRowAndAGuardedRecordAreLoggedOnAllShardsOrNone`.

**Cost.** Such a write takes two syncs and a barrier, where it took one sync. Not measured.
