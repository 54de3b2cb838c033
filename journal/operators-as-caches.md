# Aggregates and ranks as caches of the state tree

## The problem

Every group, every value of a `min` or `max`, and every row of a ranking was in the heap, with a private cold tier beneath. A failover
replayed all of it. Values were kept in treaps, which took 0.6 million rows a second in large groups. A small `DELETE` that touched many cold groups brought all their values back at once.

## What we built

The tree stores an operator's input and reads it at any recent version. Three things follow.

1. **An operator that nobody follows needs no state.** Its input is folded over a stretch of epochs and written with no read. A read scans the tree. Under the
   full set that is most operators. Their undo logs went, since the tree has the versions.
2. **A version inside a stretch** is the stored state, plus what a throwaway copy of the operator makes of the stretch's rows up to that version. So each operator
   is written once, and knows nothing of waiting. That costs about a stretch's matching for each read, so an operator that is read often stops waiting.
3. **A followed operator keeps a flat table** of the keys in use. It copies a group as an epoch first touches it, and the two copies give the old and the new row.

| question | chosen | the other way |
|---|---|---|
| `min` and `max` | the extreme and its number of copies. The stored values are read when the last copy goes | Sorting the stored values by the 30 bits that order a key's rows. Argued: text has no such prefix, and times would need more bits |
| deleting the maximum again and again | a large group keeps its best sixteenth after such a read | Without that, 50,000 deletes from 200,000 values would read billions of rows |
| reading a large group | a stored summary, from 64 rows on | Summaries only in the cache. Argued: a view that nobody follows has no cache, so `max(at)` of a table would cost the table at each read |
| a top-N | the shown rows in one store, and the rest in another | A second copy of the leaders. Argued: a read would still scan the first store for small partitions, or "latest row of each key" would be stored twice |

## What went wrong

**Stored rows depended on the cache.** The first top-N stored whatever leaders it had cached, spare rows included, and summaries appeared in an old view as its groups were
touched. Every test of the operators passed. Then `RecoveryTest` found two owners' checkpoints of the same epochs different, for another reason: the waiting rows of a dropped view were
skipped, though the cut came before the drop. Reading the checkpoint code to judge that showed the larger fault. A shard's chain freely mixes the deltas of different owners, so a row that one
owner moved in this delta, and another in the next, would be moved twice. Now the stores are a function of the sum of the input alone: leaders are exactly the shown rows, a decimal total
is stripped of its history's zeros, and operators of format 4 store nothing derived. The tests compare the stores with those of an owner that took all input at once.

**`count(DISTINCT)` asked the tree for every value.** We guessed that most values would be new, and so be answered by a Bloom filter. A card nearly always comes with the same device, so most were hits, and each decoded a block.
That took 4% of the one-thread benchmark. The weights of recent values are now cached like groups.

**The cache forgot too eagerly.** Windows left after 256 quiet epochs. On three one-core nodes at 15,000 events/s, loading groups then took 7.3% of all CPU, a third of these operators' share. Late revisions are 2% of the input,
but each reaches about ten followed operators, and a miss costs a hundred hits. Windows now stay for minutes, unless memory is short. We did not profile that cluster again.

**A fixed bound of 400,000 keys** made a `HOP` over 100,000 keys five times slower than before: 6,100 rows a second, with two thirds of the time in reads. With 4 million it was 11,400. The memory budget is now the bound.

**A new owner read its groups one by one.** On five machines, an owner spent 37% of its time in lookups for a minute after a move, 15% for aggregates. An hourly group has a partial in every recent run. Nor does the latest stored time prove a new
key absent, since revisions move some rows ten minutes into the future. So a cache now scans the windows in use once its misses have cost as much. That is tested by counts, and was not measured on a cluster.

**Expiry made both read again and again.** On five machines, reading values again took 5.7% of all CPU once rows expired, and refilling top-Ns 4.8%. Small groups now keep 8 runners-up too, and each refill takes 16 times the spare rows of the last, where it took twice.
We did not measure that again.

**A read of a running total over 2 million rows** held its worker for 10 s, since the partition was now sorted for each read. It is sorted and given in steps, and others waited 1.1 s at most.

## Numbers

`TimeBenchmark`, one followed view, 1.5 million rows, in thousands of rows for each CPU-second. Old (5709164c) and new (2262f048) ran side by side, once, on a machine at a load of 85, where runs of the same code differed by
half. Only the new figures include sorting and encoding the checkpoints.

| query | 100 keys, old | new | 100,000 keys, old | new |
|---|---|---|---|---|
| `count` and `sum` | 2,169 | 1,624 | 1,302 | 1,618 |
| `max` | 529 | 1,868 | 608 | 1,106 |
| `count(DISTINCT)` | 2,218 | 1,439 | 1,389 | 1,219 |
| median | 107 | 196 | 203 | 323 |
| top 10 | 458 | 2,676 | 352 | 264 |
| latest row | 1,230 | 1,183 | 919 | 513 |
| `lag` | 470 | 484 | 529 | 400 |
| kept rows | 3,360 | 7,985 | 3,870 | 8,990 |
| `HOP`, 200,000 rows, with the last bound | 137 | 170 | 35 | 37 |

`FlowBenchmark` with the full set and 6 shards of 500 rows, for each payment. Times are from different moments on that machine, so only the counts compare well.

| code | µs | garbage | checkpoints | heap |
|---|---|---|---|---|
| before, with no sorting or merging of checkpoints | 26.3 | 24.8 kB | 149 B | 357 B |
| the first version, with both | 28.5 | 31.3 kB | 172 B | 618 B |
| with cached weights, overlapped cache misses and paged tables, and with joins in the tree | 18.0 | 29.2 kB | 144 B | 394 B |

A third of that garbage is the tree's encoding and merging, and a fifth or less the aggregates' own. The goal was 3 kB.

## Not built

- **Cutting a top-N on each shard first.** In a model of the leaderboards, 16% of the changed rows are in their shard's top 10 with 20 shards, and 61% with 800. That would save under one row an event. But the halves of a shard
  would have to send rows that the whole did not, so the cut needs fixed buckets, and the rest would still be stored somewhere. At the root, a row beyond the cut costs one comparison and a blind write.
- **A faster `HOP` over keys that seldom repeat.** Each row changes 60 results, and each of those is sent, stored and cached. Running sums over a key's slices, expanded only when they are read, would store two rows in place of 60. That needs sums
  that can be subtracted, costs a busy key more, and would lose lookups by key. The planner cannot tell which sort of key it will get.
- **A top-N without treaps.** With 100,000 small partitions most of the time was cache misses in their nodes. Reading 32 partitions side by side before they are walked took the top 10 from 199,000 to 241,000 rows a second, in one pair of runs on a busy machine.
  It did nothing for the latest row, whose time is spread over two hash lookups, three walks and three stored rows.
