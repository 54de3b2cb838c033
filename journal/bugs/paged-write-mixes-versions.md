# A very large `UPDATE` or `DELETE` saves a mix of versions

**Found by** an independent tester (a model) of the write path.

**How it showed.** With no fault, `UPDATE items SET price = (SELECT rate FROM rates)` on 600,000 rows saved three prices while the rate changed. A `DELETE` of all but the current generation took rows of two generations.

**Cause.** A write with too many keys for one read is taken in pages, and each page was a read of its own, at a later version. It could also see part of a commit to its own table.

**Fix.** One read asks all shards at one version, and their answers to the query's fragments go to the gateway's disk, by shard. A page finishes the query over some shards' rows of the table, and all rows of the others.

| option | verdict |
|---|---|
| Start over if another table has changed | A busy table would stop it for good |
| Keep only the other tables' rows | Pages would still see part of a commit to the table itself |
| Have the shards keep the version | They would hold all that is staged meanwhile in memory |

**Tests.** `LargeWritesTest.allPagesHaveOneVersionOfEveryTable`, which failed before, and `withNoDiskForItsPagesOnlyADeleteOfOneTableGoesOn`. Both of the tester's scripts now pass.

**Cost.** Such a write needs disk on its node for the keys that it finds, and gets `53100` without. Not measured.

## What is left

Deletes must go on at the reserve. So with no room for that, a `DELETE` that reads only its own table reads page by page as before. Each row still decides for itself, and is judged again by its owner. But of a commit that brings matching rows meanwhile, it may take only some.
At the reserve no such commit is accepted, so that needs a disk that is just above it.
