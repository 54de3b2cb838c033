# Builds: a logged cursor, not a pinned snapshot

## The problem

A new view was built in one epoch, by one scan on each shard. Epochs finish in order, so every view waited for it. Over 60
million payments on five cores that put p99 freshness at 1,003 ms, against 58 ms with no build. A scan of over a minute got
its node voted out.

## Options

| | how | |
|---|---|---|
| one scan | as before | measured |
| a pinned snapshot | Each shard scans a frozen version in spare time, catches up, and reports. A record then switches the view on | only argued |
| a logged cursor | A record moves a cursor round a circle of hashes. Shards send the stored rows that it passes, and changes only for rows behind it | built |

**Against the snapshot.** Its timing differs from run to run, so its parcels cannot be replayed by epoch. A lost shard would
restart the build for all, or the build would need checkpoints and an exchange of its own. Stores would have to keep an old
version for minutes. A shard could fold its whole part in private and send it in the epoch of the switch, which is
deterministic, but for a view with millions of groups that epoch is the old stall again.

**For the cursor.** A half-built operator is an ordinary operator over fewer rows. Checkpoints, replay and splits needed no
change, and no shard reports anything. The cursor is an odometer, so a build joins a scan wherever it is and ends one turn
later. Its price is reading stores in hash order, and one small record for each step, which checkpoints keep for ever as they
keep definitions.

Three light views (`bench/tollgate/light.sql`), 60 million payments, 50,000 events/s, five nodes of one core, four builds in
60 s. One run each, on a machine that other work kept oversubscribed. "One scan" is 7cb42bb with `sliceRows` at its largest,
so that no table counts as large.

| | p99 freshness | longest wait | time to live |
|---|---|---|---|
| no build | 58 ms | 182 ms | |
| one scan | 1,003 ms | 1,467 ms | up to 1.5 s |
| cursor | 91 ms | 254 ms | up to 3.9 s |

## Which hash

The low half of the hash that a store's index already holds. The ring uses the top half, so a slice is an even share of every
shard, and means the same to both halves of a split.

For a join, the key's hash would put the busiest merchant's tenth of all payments into one slice. So a join is sliced by the
hash of a whole row, on the side that has many rows for a key. Only a key's first row was not indexed by that. Argued, and
not built:

- Indexing it always would cost a cache miss for most inserts into any join.
- Logging the hot keys, and slicing only those by row, needs reports from all shards before the first step.

Instead a second index of first rows is made a page at a time, in turns with nothing else to do, and lives only while the
join is scanned. The first step waits until one shard has it.

## Small input

The rules cannot look at a shard's size, which differs with splits and timing. A node logs once that a table is large. Until
then a view over it is built in the epoch of its definition: 3,000 definitions took 6,001 epochs, two each.

## Pace

A logged rate would save records, but it would go on at full speed into an overload. With one step under way at a time, the
build slows down by itself when epochs queue up. The step's size follows how much longer its epoch took than the one before.
That difference includes the roots and the slowest shard, which timing the scan itself would not.

## What we got wrong

- We first ended builds only once a node's memory was full. By then writes were being refused, for seconds. Builds now end
  at seven eighths.
- Aggregates with no subscriber put their input off for seconds. A whole build would then have been applied by the first read,
  so they put nothing off while they fill.
