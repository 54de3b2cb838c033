# State beyond memory

The goal is state of ten times the nodes' memory, at half the sustained rate, with p99 under 2 s. **It is missed.** At four times the memory, 80,000 events/s nearly held, where the sustained rate was at least 400,000. Ten times was not run.

[Three times the memory](#three-times-the-memory) was later tried in a model, and missed too. The other runs had five machines of 4 cores with 2 GiB for each node, page cache included, the full set, and 80 million payments of history, which made 33 to 40 GB of files. Each is one run, on machines of mixed speeds.

| commit | heap | events/s | result |
|---|---|---|---|
| `58e1aa69` | 1,200 MB | 120,000 | It sank to 40,000/s with 72 s of lag, and was stopped unchecked |
| with the new page cache and prefetching | 1,200 MB | 120,000 | It saved 92,000/s, and was ended 30 s behind. 93 to 214 full collections on each node, most in the load. Answers right |
| with caches that give way too | 1,400 MB | 80,000 | p99 1,444 ms for 120 s, but 0.2% refused, and p99 was rising. 7 to 34 full collections. Answers right |

## What was found

I expected the disk to be the limit. It was not, in any run: the first had 0.12 cores of waiting for it.

| found | how | change |
|---|---|---|
| With heaps of 700 MB, all nodes died 0.8 million payments into the load | A heap dump had 250 MB of recent rows, against a budget of 67. The gateways had learned a row's cost from the devices, and let in all that the bound on bytes allowed | The bound on rows starts low again when a table first gets many. Three nodes with heaps of 400 MB then loaded 6 million |
| Evicting index pages took 10% of all CPU | Each eviction sorted some 100,000 open runs, and took the longest first, which are the table's. Each revision then loaded them again | Two queues, with no sort. A full cache keeps one in 16 pages of long runs, so the others die young |
| A key filter was dropped whole when its limit fell | from reading the code | It gives up single parts, and may take three quarters of the tree's cache |
| Three quarters of the heap was alive | the collector's log. Directories, open runs, borrowed arrays and warm replicas' operators are not counted | Caches give up what a full collection finds over 55%. Directories are packed in memory |
| An evicted cache of groups filled itself again at once | 5 to 6% of all CPU | Each eviction makes the next fill wait four times as long |

## Overlapping cold reads

A lookup hands all its blocks but the first to a pool of threads, which read them into the system's cache. A hint to the kernel would be cheaper, but the JDK gives no file descriptor to pass.
With 16 random keys in 12 files that had just been dropped from the cache, a lookup took 0.8 to 1.0 ms, and 1.6 to 2.2 ms without, in three turns each.

It starts only while reads are slow. At first one slow read in 25 was enough, and in the last run above the pool then took a tenth of all CPU, for blocks that were mostly cached. It now needs one in seven, which was not run there again.

## What is left

The last run cost 147 µs an event, where the same work in memory costs about 40. Half of the workers' time was lookups: of groups that no longer fit in the cache (18% of all CPU), of cards and devices, and of thresholds' cells.
A shard's cache of 100 MB or less does not hold the current hour of its half million cards, so every event reads several blocks, each with a call to the system, a copy and a checksum.

- A group's partials lie in many runs, and each costs a block. Merging such stores more eagerly on their owner would cut that.
- Reading a block of 6 kB for a row of 10 bytes is wasteful. Stores that are read by key could have shorter blocks.
- Each operator waits for its own reads, so only one lookup's overlap.
- A follower reads its directories again at each cut, to judge its merges: 0.9% of all CPU here.

## Three times the memory

The later goal is 70% of the rate, with state of three times the memory. **It is missed: about a quarter, in a model.**

The page cache could not be limited on the machine at hand, so **no run had a real limit**. Instead, each node counted its reads and writes against a model of one: pages of 4 kB, LRU, and a sleep of 100 µs and more for each read that missed. The scripts are on `try/store-models` (`c29d6598`).

Three nodes and the generator shared four cores of a busy machine, with the full set, 225,000 cards and 11 million payments. That made 1.6 GB of files on each node. The code was `4aaf78eb`, with [smaller outcomes](remembered-outcomes.md).
Each run started from a copy of those folders, and measured 40 s after 40 s of load, so caches and code were still cold. **Their answers were not checked.** No highest rate was searched for.

| heap | page cache | events/s | p99, ms | refused |
|---|---|---|---|---|
| 3 GB | all files | 30,000 | 617 | 0 |
| 512 MB | all files | 20,000 | 2,758 | 21% |
| 512 MB | 50 MB | 12,000 | 3,692 | 38% |
| 512 MB | 50 MB | 8,000, three runs | 823, 1,922, 937 | 0, 1.6%, 0 |
| the same with `try/stage-prefetch` | 50 MB | 8,000, two runs | 3,840, 968 | 11%, 0 |

One checked run loaded 12 million payments into heaps of 512 MB, with a page cache of 100 MB. It fell 10 s behind at 15,000 events/s, and its answers were right.

**Fetching a stage's groups together again showed no gain,** and stays on its branch. Announcing the reads took 3% of all CPU. The machine's load ranged from 35 to 119 over those five runs, and the p99 follows that more than the code.

| found | |
|---|---|
| Reading groups that are not cached took 54% of a worker's working time, two thirds of it in waits. The table took 4% | So the limit is the aggregates' state, and not the table's |
| The same reads took 26% of all CPU with everything in memory | Half of the corrections are of the history, and each probably misses in every followed view that it matches |
| The prefetching threads took 16% of all CPU, of which 5 were the model's sleeps | A hint to the kernel should save most of that. It needs a real limit to be measured |
| With the small heap alone, the collector took 23% | 512 MB is little for 3,000 views. Larger nodes at the same ratio may do better |
