# A new view that joined 60 MB on one key ran a node out of heap

Found by an independent tester (a model) of the core.

**How it showed.** Three nodes of 256 MB had 60,000 payments of 1 kB, all of one merchant. A node exited with 3 just after `CREATE MATERIALIZED VIEW`.

**Cause.** A table was large only by its rows on a shard, so this one was backfilled in one epoch. A heap dump showed 60 MB of texts in one memtable, 53 MB more while that was encoded, and 78 MB of exchange messages that were kept to be sent again.

**Fix.** A table is also large if its rows, at the width of its widest, would take 1/16 of a heap. That width is already saved with the rows. It is at least 1 kB, and comes from the coordinator's shard.
The first try took 1 kB for rows of plain numbers too. A view in `WholeVersionsTest` was then built in steps, and no longer flooded as that test needs. Such tables now count with their true width.
It also took 1 kB for short texts, so a view in `CarelessTest` was refused where it had gone live. A shard that has seen all of a table's rows now goes by their true width.

**Test.** `FloodTest.aTableIsLargeByItsBytesToo`, which was seen to fail.

**Cost.** On small heaps, after a restart, tables with texts are backfilled in steps from fewer rows on: about 16,000 in all at 256 MB. A read no longer takes such a table for the small side of a lookup. Nothing was timed.
