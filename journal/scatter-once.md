# Fewer copies of a row

**Problem.** Under 3,000 views an event made 22 kB of garbage. It sends about 13 rows of 8 cells, which is 1 kB, and the exchange copied those five times:
it joined a node's sections, gathered each receiver's share, decoded that, joined again, and gathered each shard's share. Deferred input was then joined and gathered once more.

The aims were 7 µs less for an event, under 8 kB of garbage, and half the cost with all views subscribed or with three views. **All were missed.**

## Method

*The plan alone* is `FlowBenchmark` with 16 shards and the 3,000 views of seed 77123, changed to send through the real `Trees` of four nodes and to encode what is kept for resending.
*On nodes* is `dunlin bench` with three nodes and the generator on four cores, no TLS, fixed epochs, and async-profiler. The machine was busy, and equal runs differed by 8% or more. Counts of bytes are steady.
None of this was timed on a quiet machine.

## What was built

| change | measured | before | after |
|---|---|---|---|
| The sender sorts by the receiver's shards in buffers that it keeps. The receiver unpacks straight into each shard's batch (`8093d11b`) | the plan alone, 830 rows for a shard and epoch | 12.6 and 12.8 µs, 13.5 kB | 12.0 µs, 11.1 kB |
| | of that, the trees | 1.45 µs | 1.15 µs |
| Tagged rows are split by runs, from many batches at once. Large batches leave the outbox unjoined (`32d98436`) | the plan alone, 2,100 rows, three runs | 8.6 to 8.7 µs, 10.2 kB | 8.0 to 9.5 µs, 9.5 kB |
| A shard caches what the catalog says about a followed view, and encodes small changes as they come. A node decodes a version once for all its subscribers (`78cf44bd`) | on nodes, all subscribed: counting, pairing, encoding and keeping on the shard | 2.9 µs | 2.2 µs |
| | the subscribers' whole path | 8.2 µs | 9.2 µs |

The first figures include some sharing of columns that was [taken out again](bugs/shared-columns-of-zeros.md). The last two rows are from the comparison below, and so include other changes.
Each view had one subscriber, so sharing the decoding gained nothing there. Pairing and the client's encoding are still done for each subscriber.

Since a lane may now have several sections, a replay can bundle other rows than the first run did. Each shard still gets the same rows.

## On nodes

`3dc71868` against `ed1344b3`, which has everybody's changes of those two hours. Both ran at once on the same cores, one run each, and all answers were right.

| | events for each CPU-second | garbage for an event | of that, the exchange |
|---|---|---|---|
| all 3,000 views subscribed, 15,000/s | 10,700 to 12,500 | 50 to 30 kB, or 38 to 28 without merges | 4.5 to 1.9 kB |
| three views, 120,000/s | 71,500 to 72,900 | 5.9 to 4.4 kB | 0.5 to 0.2 kB |

In the 20 s of the first pair that were profiled, the newer commit was the slower: 87 µs against 82, with 16 µs of compiler against 9.
With 400 subscribers and a shard for each node, `c7edef4e` made 13.5 kB in seconds with no merge. The 22 kB above were with four shards for each node.

## What did not help

| idea | outcome |
|---|---|
| Deferred input waits encoded (`e502d0fe`, on the branch `try/deferred-input-encoded`) | 3.0 kB an event were promoted in place of 3.5. But the collector took 4.6 µs against 4.0, and encoding 0.3 more. One pair, side by side |
| `-XX:MaxTenuringThreshold=1` | The collector took 0.18 of the workers' time, against 0.17. One run each |
| The JVM's usual limits on inlining, wider type profiles, or a collector with cheap barriers | 11.7 to 11.9 µs against 12.2, in the plan alone with no trees |
| Keeping a node's exchange messages for resending, in place of each shard's | Not built. They are folded across shards, and a shard must be able to move alone |

My wrong guess was that the copies were most of the cost. Allocation takes 70 ns for each kB here, so all 22 kB are 1.5 µs. The profile is flat: no method of ours has over 2% of it.

## Open

Two options of G1 looked good in one run each, at 60,000/s on heaps of 2.5 GB. Neither was tried on a full heap or a quiet machine, so neither is set.

| | the collector, as a part of the workers' time | pauses in 30 s, and their mean | revision p99 |
|---|---|---|---|
| as it is | 0.17 | 119, 19.5 ms | 387 ms |
| `-XX:-G1UseConcRefinement` | 0.14 | 109, 19.5 ms | 401 ms |
| `-XX:G1NewSizePercent=15` | 0.18 | 75, 20.8 ms | 240 ms |

With all views subscribed, refinement alone took about 4% of the CPU time. G1 misses its goal for pauses there, and shrinks the young generation to its least size.
