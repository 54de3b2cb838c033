# One correction sends all shards' rows to one node, which runs out of heap

**Found by** reading the code, and then shown by a developer (a model) on six node processes of 256 MB.

**How it showed.** A view had `max(note)` for each rate, over 150,000 notes of 1 kB. An `UPDATE` gave all rates one value. The group's node ran out of heap, and then its two heirs, which left no majority.

**Cause.** Each shard kept to its own bound on what it sends, and nothing added them up.

**Fix.** On each hop of a reducer tree, a node sends another at most its part of a sixth of a heap. Past that it drops the heaviest lanes, and names them in the same parcels. Their operators halt as in any flood, and the views are built again.
A build's pace counts the rows of one key once for each shard.

**Tests.** `FloodTest.rowsThatEveryShardSendsToOneAreBoundedTogether`.

**Cost.** Each hop weighs its rows, which was not measured. A relay has no plan, so all aggregates that share the dropped lane are built again. With many nodes, one sender's part is small, even if the others send nothing.
If a later hop drops a lane, only some shards halt in that epoch, so the view's subscribers need a new snapshot.

**What failed.** A bound at the receiver was dropped unbuilt: all parcels are on their way at once, and are in its memory before it can count them. A bound for each pair of shards would shrink with the whole cluster, and not with a hop's width.
With a quarter of a heap, and steps that went by one sender's load, the correction passed and then its rebuild stopped the nodes.
