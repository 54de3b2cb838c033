# A dozen views with long `IN` lists stop every node

**Found by** an independent tester (a model) of stress.

**How it showed.** Views with 50,000 constants each ran all nodes out of heap, and again at each start.

**Cause.** Nothing counted what definitions hold. At a start, every shard also read its own copy of the catalog at once.

**Fix.** All definitions together may take a fifth of the heap. A node reads the catalog for one shard at a time.

**Tests.** `FloodTest.definitionsThatWouldFillTheHeapAreRefused`. The reading in turns has no test of its own.

**Cost.** `CREATE` can fail with `54000`. The limit goes by the heap of the node that takes the statement.

**What failed.** The first weight let four such views into 512 MB. The nodes lived, but no restart did: the recap was 40 MB, and each shard read it.
