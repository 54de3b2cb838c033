# A view loses rows, or counts them twice, when a shard splits or moves

**Found by** an independent tester (a model) of the dataflow, and again by one of faults.

**How it showed.** Two nodes joined during a bulk load, and views of all 230,000 rows had 225,575 for good. A rolling restart with a `DROP` of another view lost or doubled rows too.

**Cause.** Past 16,384 rows in a pass, kept rows that stayed on their shard were stored in place and left out of the parcel. A shadow counted for itself, but took its owner's deliveries.

**Fix.** Nothing is stored in place. Every row travels in a parcel.

**Tests.** `KeptRowsTest.aBulkLoadWhileShardsSplitLeavesEveryRowInEveryView`. The test that such rows are *not* sent is gone with the shortcut.

**Cost.** A correction of more kept rows than an epoch may hold now has the view built again, where it could be stored with little memory. Speed is not measured.

**What failed.** No threshold makes the shortcut safe: a row that one half makes for the other is on the owner's own shard, and so in no delivery.
