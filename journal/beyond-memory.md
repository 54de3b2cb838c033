# State beyond memory

The goal is state of ten times the nodes' memory, at half the sustained rate, with p99 under 2 s. **It is missed.** At four times the memory, 80,000 events/s nearly held, where the sustained rate was at least 400,000. Ten times was not run.

All runs had five machines of 4 cores with 2 GiB for each node, page cache included, the full set, and 80 million payments of history, which made 33 to 40 GB of files. Each is one run, on machines of mixed speeds.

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
