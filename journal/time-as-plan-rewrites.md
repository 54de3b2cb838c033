# Sliding windows, sessions and joins in time are rewrites of the plan

## The problem

Each is right when run as written, and slow on a busy key. `HOP` copies a row into every window. A new row moves `window_end` in every
row of its session. A join bounded in time pairs all rows of a key. We measured each with `TimeBenchmark`, where a name that ends in `!`
turns the rewrites off. These are single runs on a busy machine, in thousands of rows for each CPU-second.

| query | rows, keys | as written | rewritten |
|---|---|---|---|
| an hour, sliding by minute | 30,000, 1 | 204 | 2,386 |
| | 300,000, 100 | 158 | 257 |
| sessions | 30,000, 1 | 6.7 | 426 |
| | 300,000, 100 | did not finish in four minutes | 500 |
| | 2 million, 100,000 | 228 | 300 |
| self-join within a second | 30,000, 1 | halted as a runaway | 60 |
| | 300,000, 100 | 6.1 | 469 |
| | 2 million, 100,000 | 172 | 730 |

## Sliding windows

| option | why not, or why |
|---|---|
| A join to a table of numbers. Argued, not built | It has no key, so all rows meet on one shard |
| A union with a branch for each window. Argued, not built | A day that slides by minute has 1,440 |
| A step that repeats rows, with the aggregate split around it. **Chosen** | The same split already served one-off queries on shards, and it also speeds a `generate_series` that a user wrote |

A key with about one row in each slice gains nothing: its 60 results change anyway, and it takes 38,000 rows a second.

A build takes a table in slices by the hash of its key, so each of them touches every slice of time. Over a million rows on three
node processes, a view of an hour by minute took 46 s to build. Its windows now wait until the slices of time are whole, and it
took 23 s, which is a microsecond for each of its 20 million copies of a slice. What reads a window function waits in the same way.

## Sessions

A window function gives each row its session's first time, which a new last row does not move. Where each group is one whole session,
its end comes from `max` in the group. An operator that gave one row for each session would make a merge cost the tree's depth, not the
later session's rows. It would need its own aggregates, and could not serve `DISTINCT` or a query that keeps the rows. We only argued it.

## Joins

| option | why not, or why |
|---|---|
| A sorted index in each side of the join. Argued, not built | It finds just the rows in range, but all of a key's past stays on one shard, and a join with no other key runs on one core |
| A bucket of time as one more key, with the right side in two buckets. **Chosen** | It needs no new state, and spreads a key's past over the ring. It tries twice the pairs and stores one side twice. It cannot serve a full join |

We expected the second copy to slow keys with few rows. With 20 rows a key it was four times as fast.

## Zones

Keeping a row's own offset, as `date_trunc` does within a day, gives windows of six hours that overlap on the day that the clocks change.
Using the readings of the clocks alone merges the hour that comes twice. So a slide that divides an hour uses the first, and any other the
second. `AT TIME ZONE` takes the later of two equal readings, which would start a window after some of its rows. Bounds take the earlier.
