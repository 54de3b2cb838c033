# State on disk

## The problem

All state was on the heap, and a full cluster refused writes. Under the core set a payment takes about 150 bytes: its row, a row in each of
two joins, and its share of groups. Six hours at 1.5 million a second are 5 TB. Payment ids are random, so each new one asks "is this
key there?" of all of that, and 2% of the inputs revise a row from anywhere in it.

## Where to cut

| option | |
|---|---|
| Swap the pages of `Records` (argued) | Every operator would work unchanged. But the index stays, at 13 bytes a row, and a revision would read 140 KB |
| Make checkpoints the cold store, which replicas copy as files (argued) | A new owner would open them with no load. But a cut comes every 2 s and is the sum of *inputs*, while a cold store wants large sorted runs of *state*. Merges, expiry and splits would all have to be replicated |
| **A private cold tier under each container** | Nothing above it changes, no answer depends on it, and it needs no sync. The price is that a failover still loads everything, and that the owner has one more copy |

A container is the sum of its rows in memory and on disk. Most changes to a join are new payments, and never read the disk: a
delete is a row of weight -1 that a later merge cancels. A lookup *takes* its rows out, by a bit in memory, so it needs no tombstone.

## RocksDB or column segments

Both were built behind one interface, and gave the same rows and pairs. Commit `9d26736` has RocksDB, with no log, LZ4, a merge operator, and a filter of 16 bits for the table.
`ColdBenchmark` is one shard: payments and their index by card, 10 million inputs with 2% revisions, in a budget of 64 MB. Each row is one run,
on a 32-core AMD EPYC at a load of about 30, with all files in the page cache. CPU time is the whole process's, with the generator's.

| store | CPU for an input (µs) | a batch of 1,000 at p99 (ms) | disk for a row (bytes) | memory for a row, beside the hot ones (bytes) |
|---|---|---|---|---|
| all in memory | 1.3 | 2.7 | 0 | 84 in all |
| **segments** | 2.8 | 11.8 | 47 | 2.5 |
| RocksDB, levelled | 7.4 | 17.8 | 90 | 2.4 |
| RocksDB, universal | 7.5 | 21.2 | 103 | 2.4 |
| segments, 20 million inputs of which 6 million are kept | 5.1 | 66 | 65 | 2.8 |
| RocksDB, the same | not done after 400 s | | | |

Spilling costs 1.5 µs with segments and 6.1 with RocksDB. We did not profile RocksDB or tune it further, and its last row is unfair to it:
our expiry needs the earliest time of each block, and there it had to read every row. It could not have run in the simulator either.

## Choices inside the segments

- **Runs are sorted by hash, not by time.** Builds and scans go by arcs of the hash, and so read in order. A revision takes one read.
- **Expiry** needs time order. A second copy by time would double the disk, and a read for each expired row would cost 50 times what revisions do.
  So the oldest 1/128 of a table is kept in memory, and a sweep fetches the next stretch from the blocks that have any of it.
- **Loads add rows unread**, since a chain with a retention is half deletes.
- **A hot join key is streamed.** The top merchant's payments alone would fill the heap. An outer join must rewrite a key's match counts, so its large keys stay in memory.
- **A join's large side has no filter.** It is asked once for a thousand rows added.
- **Damage stops the node** by an `Error`. An exception would have been caught as a rejected write, and that replica's table would have differed from the log.

## Wrong guesses

- **That the room kept for a failover could go.** Heirs can spill, but not large groups, and a test ran two nodes out of heap.
- **That eviction was paced.** Each small input forgave the last step's debt. With 3,000 queries at 400,000 events/s, the first pass took 0.8 of a core a node, and freshness
  reached 5 s. The pace now follows how far the node is over its budget. That run was not repeated.
- **That two bytes a key were few enough.** At ten times the heap the filters are most of the budget. With heaps of 320 MB and 65 million payments, nodes refused 42% of
  80,000 events/s, on a machine that was overloaded too. Two neighbouring lines of a filter can be merged with no read, so the largest filters are now halved under pressure.
- **That lists of distinct values were free.** They took `count(DISTINCT)` from 36 to 44 bytes a row in memory, so they are made only when it first spills.
- **That the cold files would decide the disk.** They are a tenth of it. The first long run filled 24 GB with checkpoints, whose compaction on an eighth of a core only just matched the
  inflow. It now hurries, and starts sooner on a large chain.

## Ten times the heap: a miss

The figures of that design missed the goal: at ten times heaps of 512 MB, no rate down to 32,800 events/s held for a minute. The first run there, with 115 million payments, held only 47,000 events/s. A profile put half of the workers' time in reading
back the joins' small sides, which every round of eviction had written out. With that fixed, 100,000 held for most of a minute, and then the rate collapsed. We did not profile that.
The likely cause is the same: filters, block indexes and remembered outcomes had left the cards no room. If so, the filters must leave the heap.

The first run with a retention, of 8 minutes at 60,000 events/s, was meant to last 45 minutes and filled its disk after 31. It refused writes cleanly, and its answers were right.
Memory and cold files had levelled off, but p99 rose from 0.2 s to 0.8 s in 25 minutes, and then to 2.5 s. The run after the fixes to compaction lasted only 16 minutes.

## Failover

A load of 22 million payments into a heap of 320 MB, with one worker on an overloaded machine, took 134 s and 180 s of CPU. Over half of some stack samples were merges.
Putting those off gave 122 s and 158 s. So a failover with ten times the memory takes minutes, and holds up the whole cluster.

`--standby` is the form that a new owner opens with no load: the successor keeps its own cold tier, a cut behind. It doubles the filters, which are what
limits a node, so it was left a choice. It passes the simulator with spilling, and was not timed with it. Switching it on once a node spills is the next step.

## Not done

- A late revision reads one block for each cold group that it touches, and with 3,000 queries that is dozens. Groups that nobody watches could take partials unread, as joins do.
- A subscriber's snapshot is built in one node's memory.
- One epoch that touches very many mid-sized cold groups can exhaust the heap.
