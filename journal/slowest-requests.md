# The slowest requests

**Problem.** With 3,000 queries, an `INSERT` took 18.5 ms at p50 and 219 ms at p99, and a lookup 82 ms at p99, while the nodes were half idle.
Every epoch waits for every node, so one node's bad moment is everybody's.

**Method.** Five virtual machines of 4 cores and 16 GiB, and a client of 8 cores. Their links are tunnels, with round trips of 1 to 2 ms.
Unless it says otherwise, each figure is one run of 30 s, after 30 s of warm-up, with 2 million cards. *Core* is the core set at 400,000 events/s, and *full*
is `--set full --probe --rate 80000` with epochs of 50 ms. Two runs of nearly the same code gave a core p99 of 116 and 184 ms, so percentiles alone said little.
What worked was to lay each slow write of the trace beside every node's pauses, long tasks and slow syncs.
Work on the shared plan landed between some runs, and has a share in the gains on the full set.

## Four causes

| what the timeline showed | cause | remedy |
|---|---|---|
| Every 2 s, at the cut | The epoch waited until its delta was encoded, and a write waited for a slice of each shard on its thread | No epoch waits for a delta. Slices share one place in the queue, and encoding waits for a pause (`7048913`) |
| All threads of one node slow for 0.2 to 1.4 s | The heap had grown, and G1 puts new objects in the newest regions. The host backs a page at its first touch, and tasks took 12 to 40 ms | The heap starts at a quarter of the memory, grows less eagerly, and is warmed ahead (`02fba73`). Full p99 fell from 496 to 169 ms |
| For 0.7 s after each cut, acknowledgments took 90 ms, and no thread or disk was slow | Deltas crossed the links in bursts of 2 MB | Copies come in paced pieces of 256 KiB, within 60% of the time between cuts (`abf6441`). Every cut had held up writes for over 0.4 s. Then none did |
| Stalls of 200 ms, a few in each run, with nothing slow on any node | Probably BBR in the tunnels, which all but stops a connection for 200 ms every 10 s | None. They set the core set's p99 on these machines |

## Wrong guesses

- **The disk.** We expected the log's syncs to wait behind checkpoints. Almost no sync took over 12 ms outside a pause.
- **Warming only what the heap has grown by** (`898be96`). The warmer and the workers reach new memory at the same moment, so the stalls stayed.
  It has to be there well before it is used. Growth past the first quarter still costs a stall.
- **BBR on our own sockets.** `ac34e34` put Reno in its place, and the stalls of 200 ms stayed. In six pairs of runs over loopback, p99 was 37 to 51 ms
  with Reno and 41 to 50 ms with BBR. In one pair between machines it was 78 against 137 ms, which is within the spread of runs.
  Reno stays, as the later runs had it, but its gain is unproven.

## Collectors

| collector | full: revision p99, lookup p99 (ms) | at 150,000 events/s and full scale, for 60 s: revision p99 (ms), events per CPU-second | pauses there |
|---|---|---|---|
| G1, with a target of 25 ms | 169, 34 | 226, 20,700 | 1.3 a second, of 20 ms |
| G1, with 128 MB for new objects and no survivor space | 178, 25 | 210, 19,900 | 11 a second, of 4 ms |
| generational Shenandoah, with a larger first heap | 126, 17 and 147, 23 | 278, 19,000 | at most 1 ms |

Shenandoah wins while cores are idle, and loses under load, where its work competes with the workers'. It also runs through the whole heap. A small
nursery helps lookups, but a fixed size would not suit a node with many cores. G1 stays, and its pauses are most of a lookup's p99.

Workers also get a longer time slice than other threads, so that the hub need not wait for them. That was not measured alone.

## Where the CPU goes

By async-profiler, with kernel stacks. The profile is flat: the core set's joins are the largest item, at 15%.

| share | core set | `spend_per_minute` alone, at 800,000 events/s |
|---|---|---|
| switching and waking threads | 15% | 22% |
| zeroing fresh pages, for heap and files | 12% | 4% |
| the collector | 9% | 8% |
| the compiler, still, in the second half minute | 5% | 5% |
| the log's writes and syncs | 8% | 11% |
| encoding, writing and copying checkpoints | 14% | 5% |

The rows overlap, and the first column is without huge pages.

| tried on the core set | events per CPU-second | kept |
|---|---|---|
| huge pages | 84,600 to 93,000, but the first run was on fresh machines | yes |
| epochs of 50 ms | 93,000 to 110,100 | no: p50 rose from 38 to 59 ms |
| one shard for each core | 97,500 to 108,900 | no: a failover would double one worker's load |

Compaction used to rewrite chains in which nothing had died. It now folds a sample first. Checkpoints still write again the table rows that the
log holds. Keeping the log in their place was not built: it would save a part of that last row, and a failover would have to replay more.

## Failover

A paced cut is safe about a second later, so there is more to replay. One node was killed at 300,000 events/s on the core set, at about 19 million rows, twice for each commit.

| commit | acknowledged (s) | worst freshness (s) | last write that took over 0.5 s is shown (s) |
|---|---|---|---|
| `47440d9`, before | 1.6, 1.3 | 3.4, 3.2 | 10.7, 9.3 |
| `a4a50bf`, after | 1.1, 1.4 | 1.5, 1.8 | 1.5, 1.9 |

## Outcome

With TLS. Times are in ms. The rows of 120 s are at full scale, with seeds 31 and 32.

| load | commit | revision p50, p99, p99.9 | `INSERT` p50, p99 | table lookup p50, p99 | events per CPU-second |
|---|---|---|---|---|---|
| full | `47440d9` | 104, 318, 419 | 18.5, 219 | 4.8, 82 | 11,500 |
| full | `a4a50bf` | 56, 103, 125 | 6.0, 33 | 3.5, 22 | 15,600 |
| full, for 120 s | `a4a50bf` | 62, 125, 203 | 6.5, 43 | 3.8, 28 | 13,400 |
| core, for 120 s | `a4a50bf` | 39, 153, 277 | | | 77,600 |
| `spend_per_minute` | `a4a50bf` | 40, 78, 186 | | | 235,400 |

The goals of 5 ms for an `INSERT`, 10 ms for a lookup's p99, and 105,000 and 540,000 events per CPU-second are all missed. An `INSERT` makes three round trips and a sync.

Twice, a healthy node was voted out while the history was loaded at full speed. [Busy nodes](busy-nodes.md) has the cause, and later work on the heap.
