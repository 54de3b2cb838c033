# A rebuild never ended if the heaps were very unequal

Known from reading the code, and listed among the known issues with no test.

**Cause.** The coordinator sizes steps by its own memory. Each flood made them three times smaller, but after three the rebuild was deferred, and its next try began with large steps again.

**Fix.** The next try goes on from the smallest steps, down to 1/2,187 of the first size. A new coordinator begins anew. The statement for a new view still fails with `54000` at its fourth flood.
That is known only from reading. With heaps of 32 GB, 32 GB and 256 MB, real nodes built a join of 10,000 rows of 64 kB, and one of 1,200 rows of 640 kB.

**Test.** `FloodTest.aRebuildEndsThoughItsCoordinatorHasFarMoreMemory`, which was seen to fail.

**Cost.** Later tries of a rebuild that can never fit take longer to fail, and other backfills take their small steps meanwhile.
