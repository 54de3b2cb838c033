# A late subscriber got an expiry as deletes

**Found by** an independent tester (a model) of [the fix for views that show no time](large-expiry-ends-subscriptions.md#a-view-that-shows-no-time).

**How it showed.** A flooded view joined a small table, which got rows after the rebuild. A live subscriber got 100 rows as `expire`. One who resumed later got the same version as `delete`, with the cause `query`.

**Cause.** A shard may make a table only at its first write. One that it made after the switch had kept no gap, so it seemed to have been written all along.

**Fix.** `WrittenEpochs` keeps the gap before a table's first write, unless the table was opened from a checkpoint.

**Test.** `LargeExpiryTest.aTablesFirstWriteAfterTheRebuildLeavesThemExpired`, which failed without the fix.

**Cost.** One more entry in memory for each table of a shard.
