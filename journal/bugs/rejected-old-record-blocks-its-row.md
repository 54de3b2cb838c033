# A record that was too old could never be loaded

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** After `RESET (retention)`, a new source saved none of the ten records that an earlier one had rejected, and listed none.

**Cause.** Such a record was sent as a delete at its own revision, and that tombstone beat the record itself.

**Fix.** The delete now has the place of a stored row. The shard removes what that row would have replaced, and leaves the tombstone of an expired row, one revision lower. To send the lower revision instead would have left a stored row of the same revision.

**Test.** `MigratedSourceTest.recordsThatWereTooOldCanBeLoadedOnceTheRetentionIsGone`, and `SourceOrderTest` in the simulator.

**Cost.** None. Tombstones that earlier releases left still block their rows.
