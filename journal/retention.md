# Retention

**Problem.** Old rows must leave at a logged position. A row dated 2099 must expire nothing, a wrong clock must wipe nothing, and a
subscriber must be able to tell an expiry from a correction, also in a view.

How rows are found and removed is superseded by [expiry by slices](expiry-by-slices.md).

## Whose time

| option | |
|---|---|
| A watermark of event times (argued) | It suits a replay of history. But an idle table never expires, and it needs a guess at which dates are outliers: in a small table one event is any quantile |
| The earlier of a watermark and the clock (argued) | One future event lifts the watermark to the clock, and so expires a table of history. It is also hard to predict |
| The clock of the shard's owner (argued) | One wrong clock wipes that owner's shards |
| **A majority of the nodes' clocks** | Each node adds its clock to the word of each epoch, in whole seconds so that the rows fold. It costs no message |

The price is that history older than the retention is refused, and must be loaded before the retention is set.

The first version took the median of the clocks that came with the word. The simulator broke it in 1 seed of 200: only owners send
words, and after two of three nodes had restarted, the third owned every shard and was the whole median. Now a bound needs more than half
of the nodes that are up. A shard's clock is clamped between two such bounds, so it stands still in doubt, and comes back after a
majority was wrong.

The time is a record in each shard's own log, written only before a write or an expiry. A notice each second would have made new rules
on every node each second.

## Slices

The first plan was "each shard takes its oldest 1,000 rows". That is not a function of the log once a shard has split, since each half
replays its parent's records on half of the rows. So the owner logs where a slice ends, as a time and a key's hash. The hash cuts up
rows that all have one timestamp.

A slice is 1,024 rows plus 1.25 times what the last five epochs wrote. At first it counted all that was written since the last slice, which made the first
slice of a table the whole table: 60,000 rows in `RetentionTest`.

On 4 node processes of one core, with 12 shards, a backlog of 4 million rows under one view left in about 25 s, through a `kill -9`.
Single `INSERT`s meanwhile took 2.7 ms at p50 and 17 ms at p99, against 2.4 to 3.1 and 9 to 12 with no backlog.

## Saying `expire` in a view

| option | |
|---|---|
| Mark rows, and carry the mark through operators (argued) | A group that loses one row to each cause has no one answer, and every operator would pay |
| Say `expire` in versions that happen to have no other input (argued) | Under a live stream there are none |
| **Set every fourth epoch aside** | It takes no write and closes at once. The version's number then says the cause, so nothing more is stored or sent, and it holds after a resume |

A write that meets such an epoch waits for one more round. With one client, 3,000 `INSERT`s a run, on the cluster above:

| | p50 (ms) | p99 (ms) |
|---|---|---|
| no table has a retention | 3.1, 2.4 | 11.6, 8.6 |
| one has | 2.7, 2.3 | 10.9, 8.9 |

The machine was shared, and the difference is within its noise. It was not measured under full load, or on a large cluster, where a
round takes longer.

## Finding the old rows

The order of (time, hash) is cut into unsorted leaves of up to 256 row ids. A full leaf splits at a sampled median. Thread CPU time, for
2 million rows of four columns whose times are up to 2 s out of order:

| | without the index | with it |
|---|---|---|
| storing a row | 150 ns | 290 ns |
| bytes a row | 31 | 39 |
| expiring | a scan of 24 ms for each slice, before any row is removed | 210 ns a row |

Building the index on `ALTER` takes 110 ns a row, and adding a column 15 ns. Buckets of a fixed length were only argued: they cannot cut
up one timestamp, and no one length suits both a second and a year.

## Tombstones

A tombstone may go once every revision that it beats would be refused for its age. A delete that comes first has no event time, so it
takes the shard's clock. That clock lags by a second or two, and in 2 seeds of 400 a deleted row came back through the gap. Tombstones are
now dated ten seconds ahead.

That was still wrong, in 2 seeds of 4,000. With one clock 27 years slow and one node that owned nothing, the lower bound was the slow clock's, and a
new shard took it. Its tombstones were 27 years old when the bounds closed. So a tombstone is no longer dated at the delete, but by the next expiry whose
bounds are within an hour of each other, from the upper one. Keeping the upper bound in each shard was the other way (argued), and needs more state in the checkpoints. The price
is that each tombstone is written twice.
