# The move behind a threshold stops every node

**Found by** an independent tester (a model) of the dataflow.

**How it showed.** 24 rules over a million payments went behind a threshold, with no statement, and all nodes ran out of heap.

**Cause.** Tables under 131,072 rows on a shard were moved in one epoch, however many aggregates took their groups back.

**Fix.** No such order is logged any more, so the move always takes steps. Those meet [one bound on every pass](../floods-and-rebuilds.md). Old logs still replay the order.

**Tests.** `FloodTest` covers the bound, and `ThresholdTest` the move in steps. No test of the project has this input.

**Cost.** A threshold comes later during a first load, and may then move more rows. Not measured.
