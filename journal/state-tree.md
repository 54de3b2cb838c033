# State is a tree of replicated files

## The problem

A shard's state was three things: containers on the heap, a private cold tier under each, and checkpoints of the operators' inputs, which a new owner replayed into the
other two. Runs of `5bce8da` on five machines of 4 cores showed what that costs:

- A new owner took 38 s to load 60 million payments, and the time grew with the data.
- An event took 730 B of disk, since cold rows were stored twice and two compactors each needed room.
- A compaction had to start at epoch 0, because its input was unsorted. So old data was rewritten again and again.
- The cold tier's indexes and filters lived only on the heap, so the heap grew with the data.

## What was kept

The checkpoints already had the right algebra: a store is the sum of the weighted rows that entered it. They also had a copying protocol that had passed 20,000 simulated runs.
So the change is small in kind: **sort each delta, and index it, and it can be read where it lies.** Packs, headers, surveys and fetching stayed. The replay into memory, the
compaction by hash partitions, the sampling that decided on it, and a successor's loading went.

## Options

| question | chosen | other options, and why not |
|---|---|---|
| the engine | our own | RocksDB takes 4 to 9 us for a check and a put, cannot run in the simulator, and its merge operator would have to be native code. Not built: the first figure alone is a third of an event's budget |
| the order | store, then the low 32 bits of the key's hash, then 30 bits of a hash of the rest of the row | The top bits, which place a row, would let a split cut files by range. But builds and expiry walk *arcs* of the low bits, so that every shard does an even share of each step. A split filters on read until one merge has passed, which is rare |
| rows of one key | always ordered by the row's hash | Only for stores with crowded keys, as the cold tier did. Hashing every row is under 2% of the profile below, and in return a sort is also the fold, and a key with millions of rows can be read in steps from a bare position |
| versions | memtables keep the batches with their epochs, and a file is adopted only once no earlier version is wanted | An undo log, as before, which is a second copy of the same rows. Or an epoch in each stored row, which would stop partials from folding |
| manifests | none on disk: the headers say which deltas tile a cut | A manifest file is one more thing that can be torn, old, or at odds with the files |
| filters | one for each page of 32 blocks, sized from that page's keys | One for each run needs the count of keys before the merge, and cannot be cached in part |
| small runs | one block has no stored index or filter | Thousands of stores write a few rows at each cut. By estimate, a filter and a footer of about 130 B each would be a third of all bytes |
| a deleted file that is still read | stays open | Pinning it in the chain tied every split and discard to the workers' progress |

Two owners can merge differently, so that their deltas overlap and do not nest. The first plan was to delete a delta as soon as a larger one covered it. On paper that loses data:
with (0, 10] and (10, 14], taking (6, 14] would remove the only way to 14. So a holder deletes only what is off its best *tiling*, and only while it has one. All holders
rank tilings alike, so they end with the same files.

## What it costs

One thread, 10 million rows of 11 columns like a payment's, in epochs of 400 and cuts of 40,000, with files in memory. The machine was busy, so times are high by perhaps a third.

| for each row or key | first version | after tuning |
|---|---|---|
| a key that is absent, over about 12 runs and 3 memtables | 1,206 ns | 856 ns |
| a key that is in a file | 15.5 us, 23 kB of garbage | 8.0 us, 8.7 kB |
| sort and encode | 270 ns | 281 ns |
| merge, for each level | 348 ns | 322 ns |
| scan | 270 ns | 201 ns |
| stored | 28.6 B | 27.8 B |

- The filter's loop had no branch on its bits, and I expected its cache misses to overlap. They did not, since finding each key's page took a branch that could not be foreseen.
  Finding all pages first, and a line of four words in place of eight, gave the 30%. What is left is about 20 ns for each run, and is memory.
- A hit decoded all 128 rows of its block. It now decodes the key's columns, and then only the matching rows.
- "About one cache miss" for a new payment is not met: it is one for each run. One filter for all of a shard's history would meet it, but would have to be rebuilt or loaded at a failover.
- Sorting then copied each row three times: joined, gathered in order, and cut into blocks. Gathering each block straight from the order took the garbage of an encode from 588 to 328 B
  for each row, and of a merge from 761 to 505 B.

On five virtual machines the check for a new key cost far more than here: 9.5% of all CPU at 300,000 events/s and 50 million payments, or about 4 us a payment. Nearly half of that showed as
the search for a key's page, which is now a table lookup by the top bits. That changed nothing on one thread here, and was not profiled again there.

## Who merges

Each replica merges for itself. [Who merges](who-merges.md) has both sides and their runs, and [blocks and filters](blocks-and-filters.md) has what became of the costs above.

Under a retention of 5 minutes at 100,000 events/s, the disks grew to 54 GB in 18 minutes and did not level off. A large merge rested until its shard had grown by a quarter of its input, and a node runs one at a time,
so with four shards the garbage of all grew faster than it went. A large merge now hurries after a 64th. That cause is from reading the code.

## The last seconds of state

A new owner replays the log since the safe cut. Cuts every 500 ms in place of 2 s at first seemed to halve the time until results were fresh after a kill: 6.1 s against 12.2. With the machines swapped it was 9.4 against 8.9,
so the gain had been the machines'. The default stays at 2 s. The profiles point elsewhere: a new owner's caches are cold, and it spends up to a third of its CPU on reads of single keys.

The other side, a follower that keeps the last seconds in memory, needs every parcel delivered twice, and must run the operators too. [Warm replicas](warm-replicas.md) compares both with a third way.

## Format 4

The old chunks are unsorted, so they cannot be read in place. Converting them on the worker, by adding them to the tree as new rows, would have needed a checkpoint from epoch 0 and all the
state in memory. The checkpoint thread converts them instead, as a merge whose inputs are of the old form, so it gets a merge's safety for nothing.

A cluster of `5bce8da` with 3 nodes of one core, 300 views, 1.4 million payments and 707 MB in all was stopped and started with the new build. It took writes again after 7 s, of which about 5 were the conversion.
The 1.1 million rows of the views, the cards and an eighth of the payments were the same before and after.
