# Long values in a view stop every node

**Found by** an independent tester (a model) of stress.

**How it showed.** A view over 4,000 rows of 100 kB, or a join that repeats a long text, ran all nodes out of heap for good.

**Cause.** Builds counted rows. A table of few rows was taken in one epoch, and a text that many rows share was weighed from a sample.

**Fix.** [One bound on every pass](../floods-and-rebuilds.md) weighs every cell. Steps start at 32 rows and go by the bytes of the last ones. A flooded build takes even a small table in slices.

**Tests.** `FloodTest.aSmallTableOfWideRowsIsTakenInSlices`.

**Cost.** A build takes about three more steps, and two more epochs at its end.

**What failed.** Sizing a step by the last one alone failed the test: the sampled shard had one row where five were due, and each retry repeated that. Now several steps count, and each retry is smaller.
