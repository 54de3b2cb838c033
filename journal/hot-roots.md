# Hot roots: move the operator, not the key

## The problem

Sums fold on the way, so the core set had no hot root. Three things do not fold: a join's rows, and the values of `min`, `max` and
`count(DISTINCT)`. With 35% of rows on one key and 8 shards, `HotKeysTest` counts over 4 times the median shard's rows on the root of a join, and over 3 times on
that of an aggregate. After the changes here it counts under 1.25 and 1.4.

## One order for each operator

A list of hot keys was only argued. Most keys hold a window, so each minute would bring a new key, a new record and a new delay. Each key's state would also
need a way to move. An order for the whole operator is logged once, and covers the merchant that takes over next. Its price is paid by that operator's cold keys.

The move is a build. New feeds gain the arc that old feeds lose, so checkpoints, replay and splits needed no new case, but for the rows that every shard keeps.

## Joins (c477a65)

Both sides cannot move at once: a row would arrive where its partner is not yet. So there are two steps, and in each every row of the many side is beside exactly one copy of
its partner. A join that comes back, because its small side grew, never spreads again, so nothing goes to and fro.

Spreading every join with a small side from the start was only argued. The planner knows no sizes, and tables are empty when most views are made.

## Values (955ceea)

| option | |
|---|---|
| two steps for every such aggregate | Only argued. By the workload's distributions, about 8 more rows for each event on top of 26, and one more hop for all views of those stages |
| plan the view again, as a replace does | Only argued. The new operator has no past versions to read, the view changes its route, and its readers would need rebuilding |
| **helpers in front of the same operator** | Built. Its state, its readers and its route stay |

`min` and `max` take one step: an extreme of a bucket is just another value. I first meant helpers to send counts of distinct values at once. That counts a value twice while
some of its rows have gone over and others have not. So they first send the values, and a second scan turns those into counts. The same detector orders it, since the root is still hot.

A helper is newer than the operator that it feeds. Only the walk downstream had relied on the opposite.

## Finding them

Boyer and Moore's vote needs two numbers and no clock. For values it is one vote for each shard, against all that the shard takes. A vote for each operator would
split every aggregate that groups by country, however little it does, and each split is a scan of all payments.

In `drift` the three were found by 10%, 13% and 24% of all events. The last is late, and I did not find out why. At that run's 40,000 events/s spreading gained nothing.
Its p99 was 716 ms with it and 185 ms without, on a machine whose other load swung widely.

## What the runs taught

The [figures](../docs/performance.md) hold them all. The first three runs at 1.5 million events/s fell seconds behind, and I suspected a root. Per-thread CPU showed the workers even on every node,
and one machine in the kernel as its heap grew. Acknowledgments were as late as results, which should have told me. With touched heaps both sets kept up. No run at that rate had spreading turned off.
