# What an event and an epoch cost besides their queries

The profile that began this work had one aggregate at 5.7 µs an event, where a prototype with no epochs took 0.59. Under 3,000 queries, 10,000
events/s kept four cores busy. The hub was one thread that also folded and encoded every parcel.

**Method.** Unless it says otherwise, a figure is from one run on a quiet machine with 32 AMD EPYC cores: three nodes of 4 pinned cores and 11 GB, TLS, a
million cards, and a second such cluster beside it. CPU time is that of all the nodes' threads, over 16 to 28 s, starting 16 to 22 s after the first event. So it includes some
compiling. Answers were not checked in these runs. The same settings gave 70.6 and 70.4 µs, but p99s of 1,375 and 591 ms: a machine's first run pays for the first
touch of its memory. So differences under 5% in CPU mean little, and p99s only show a direction.

## Where it ended

| load | `5bce8da`: µs an event, p99 (ms) | `452370e5` |
|---|---|---|
| full set, 150,000/s | 59.2, 421 | 47.9, 248. Another run, on untouched memory: 53.7, 529 |
| of that, the hub | 8.4 | 4.2, and 1.5 in packers and 1.8 in the thread for checkpoint files |
| core set, 400,000/s | 18.5, 354 | 14.1, 108 |
| one aggregate, 600,000/s | 7.6, 122 | **9.4**, 120 |
| full set, 10,000/s | 3.7 cores, and 71 ms of CPU an epoch without compiling | **3.7 cores, 72 ms** |
| full set, 360,000/s on three nodes of 9 cores | not run | 47.7, 441, with each hub a fifth busy |

`452370e5` also has the state tree and the new planning rules, so the workers' gain is not from anything on this page. Two goals were missed:

- **One aggregate got dearer.** Its workers went from 1.7 to 3.8 µs, and copying and merging files from 0.2 to 1.3, as the table moved into the state tree. Links carry 189 bytes an event,
  where they carried 184 (both at 100,000/s on a busy machine).
- **An epoch is no cheaper.** Its cost is flat: about 3 ms in each shard, over hundreds of operators that each get a few rows with cold caches, and 5 ms in each hub.
  So we made epochs rarer, which is the next section.

## Epochs and shards

Full set at 150,000/s, at `765bde06`:

| shards a node | epochs | µs an event | p50, p99 (ms) |
|---|---|---|---|
| 8 | 20 ms, the old default | 74.9 | 642, 2,056 (a first run) |
| 8 | up to 60 ms | 74.0 | 341, 865 |
| 4 | 20 ms | 72.6 | 237, 535 |
| 4 | up to 60 ms | 70.4 | 208, 591 |
| 4 | 100 ms | 63.9 | 179, 391 |

Near full load, longer epochs are better for latency too, since they leave slack. But a fixed 100 ms would make a light plan several times slower to show a result. So an epoch
stays open for a multiple of the time that the last ones took to finish, from 20 to 100 ms. A lone write does not wait for that: its sender may be waiting for the result.
We first took 1.5 for the multiple. At 10,000/s that left epochs at 22 ms, since twelve cores finish one in 15, so it is now 3.
With three nodes in one JVM on four busy cores, and checked answers, 10,000/s then took 1.6 cores (p50 63, p99 140 ms), and 3.0 with epochs of 20 ms (37, 151).

With one shard for each core, a failover leaves some node with five shards on four cores. Two on one thread would halve that node's pace, so a node has up to
two worker threads for each core, and the system spreads them.

## Parcels

The plan was that each worker encodes its rows once, split by next hop, and that those bytes serve the wire and resending. We did not build it. A node's shards
would each send their own sections, so with 4 shards and 5 nodes a receiver would decode and split four times as many, of a quarter the size, and lose the fold across shards. The second
encoding that it would save, in `Sent`, is 1% of a node's CPU. That choice rests on the count and the profile, not on a run of both.

So parcels are still merged for each node, but by a pool. The hub keeps the covers, and holds a large parcel as bytes until its cover is exact. Under 128 KiB the work stays on the hub,
since two wake-ups cost as much. Nodes of 9 cores now cost the same for each event as nodes of 4.

## Syncs and frames

A write of many rows reaches a node's log in waves, from its own shards and then from each other owner. A sync for which three shards wait now starts a millisecond late. With one aggregate at
100,000/s on a busy machine, the disk threads woke 3,500 times a second where they had woken 5,750 times. In clusters of over 8 nodes, syncs are also a few milliseconds apart, which was not measured.

We also let a node with many links gather frames, for a millisecond for each 8 links (`452370e5`). On 24 one-core nodes with the core set at 100,000/s, the hubs took 59.9 µs an event with it
and 60.3 without, so it is gone. A link's frames are further apart than any wait that we could afford. Fewer frames need fewer rounds in an epoch: one frame
for all routes of a depth is not built, and an idle route still sends its empty parcels.

## The compiler

We expected wake-ups to be the worst cost of a new process, and it was the compiler: about 40 CPU-seconds in each node under the full set. Three nodes on four cores could not take 30,000 events/s at all.

| options | compiling the plan alone | workers' µs an event |
|---|---|---|
| the JDK's defaults | 26 s | 34.5 at `765bde06`, 23.8 at `452370e5` |
| less inlining and unrolling | 16 s | 25.6 and 25.8 at `452370e5` |
| that, and no traps for branches not yet taken (`763f77d1`) | 14 to 16 s | 39.5 and 41.4 at `765bde06` |

The compile times are from `FlowBenchmark` on a busy machine, with limits near today's. We shipped the third row first, on a noisy run that showed no loss, and took it back. The second row costs the workers about 8%. We keep it, since within a minute of the start
the compiler took 2.5 µs an event with it and 7.5 without, and every epoch waits for the coldest node. A cluster that never restarts would be better off without.

The JDK's ahead-of-time cache gives the compiler its profiles at once. Three nodes in one JVM, on four busy cores, took 40,000 events/s under 300 queries from a cold start, with checked answers:

| first 15 s | p50, p99 (ms) | compiling in them |
|---|---|---|
| no cache | 166, 1,046 | 13 s |
| a cache | 103, 370 | 2 s |
| a cache, and `AOTCompileEagerly` | 72, 187 | 1 s |

That cache was trained on the same workload, as the one of `dunlin warm` is. Other queries will gain less. A cache suits one JDK build, so the package cannot hold one. Making it at a node's first
start would keep the node down for a minute, so a node makes it later, when its machine is idle.

## The collector

Full set at 150,000/s, at `765bde06`. Pauses are one node's, in 30 s.

| collector | µs an event | of that, collecting | pauses: sum, longest (ms) | p99 (ms) |
|---|---|---|---|---|
| G1, survivors copied once more | 70.4 | 7.5 | 2,495, 38 | 591 |
| G1, survivors promoted at once, at least 5% young | 69.7 | 5.5 | 1,535, 43 | 507 |
| G1, at least 10% young, 50 ms | 67.9 | 5.9 | 2,021, 59 | 477 |
| Parallel | 68.5 | 7.9 | 3,255, 468 | 782 |
| Shenandoah, generational | 75.8 | 9.7 | 11, 1 | 1,035 |
| ZGC | 79.0 | 13.9 | not logged | 1,019 |

We took the second, with 3% so that a very large heap does not get long pauses. An event still made 33 kB of garbage at `1ab39789`, of which nearly a third were copies of columns.
