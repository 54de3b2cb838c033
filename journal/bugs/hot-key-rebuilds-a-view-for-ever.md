# A hot key of wide rows has its view built again and again, with no input

**Found by** a developer (a model), in the simulator.

**How it showed.** A view got a new query version every 16 epochs on an idle cluster.

**Cause.** A table with under 16,384 rows on each shard is taken whole. But a hot key has the rows of all shards, so the move that spreads it flooded the view. The rebuild brought the hot key again, and so the next move.

**Fix.** Before an order that moves an operator's rows, a node has those of its tables taken in slices that are large in all shards together.

**Tests.** `FloodTest.aHotKeyMovesInSlicesThoughItsTableIsSmallOnEveryShard`.

**Cost.** New views over such a table take steps from then on.

**What failed.** Marking all tables of a flooded view as large was dropped unbuilt: a small side would then come in slices beside the large one, and one of its rows could flood the rebuild.
