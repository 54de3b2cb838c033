# A writer for each node, on real machines

## The questions

1. With a core for each node, and a writer for each at 1,875 events/s, what do 120 nodes cost and how fresh are they, now that writes travel on a route? What does a restart of 5% cost?
2. Does a collector without pauses cut their p99 by the 200 to 300 ms of the model?
3. What changes at 300 nodes, with a core for every two or three, and three hops?

**Why one machine cannot tell.** On 32 cores, 36 such nodes used 0.36 cores each, so about 85 fill the machine, and a larger run measures the wait for a core.
The collector's effect comes from each hop waiting for whichever of many nodes is collecting, which a lack of cores hides.

**Smallest cluster.** 15 machines of 8 cores for the nodes, as in the run of `8a6c6b5f` that this is compared with, and one for the generator.

## The runs

Each is one run of `bf49c89e`, on virtual machines with a tunnelled network, whose speed varies between runs. Nodes had `--cores 1`, one shard, TLS, touched heaps and no code cache.
There were 3,000 views of seed 70611, 400 subscribers, 2 million cards and no history. **The answers were right in all three.** They are in the order run.

| | 120 nodes, G1 | 120 nodes, ZGC | 300 nodes, G1 |
|---|---|---|---|
| heap | 2,560 MB | 2,560 MB | 1,000 MB |
| `--rate`, `--writers`, `--batch` | 225000, 120, 20ms | the same | 562500, 300, 50ms |
| `--ramp`, `--warm-up`, `--for`, `--seed` | 100s, 40s, 150s, 70612 | 100s, 40s, 100s, 70613 | 200s, 40s, 100s, 70614 |
| faults | six killed, and started after 5 s | none | none |
| revision p50, p99, max (ms) | 264, 833, 1,741 | 219, 364, 618 | 1,031, 8,032, 20,048 |
| acknowledgment p50, p99 (ms) | 188, 543 | 159, 277 | 523, 7,308 |
| refused | 473 inputs, at the kill | none | 3.8% |
| sustained | no, for those | yes, but for under 120 s | no |
| cores for a node, on two or three machines | 0.28 to 0.35 | 0.28 to 0.33 | 0.28, with machines over 80% busy |
| of that, event loop and worker | 0.11 and 0.07 | 0.11 and 0.07 | 0.08 and 0.06 |
| views made, snapshots taken | 30 s, 3.1 s | not noted | 48 s, 5.8 s |

The run of `8a6c6b5f` had one writer, other seeds and two kills: a p50 of 625 ms, a p99 of 1,635, acknowledgments at 558, and 0.43 cores a node. A restart of six made it 3.3 s late.
It was on other machines, with a busy generator and perhaps three shards a node, so the gain cannot be given to any one change.

## What they say

1. **120 nodes that all take input get results in a quarter of a second.** The goal of 0.2 cores is missed. The event loop is the largest part, and does more than the worker.
2. **ZGC looks better by 40 to 50 ms at p50 and about 170 at p99, for the same CPU.** Before the kill, G1's nine measured stretches of 10 s had a last subscriber's p99 of 405 to 962 ms, with a median of 535. ZGC's ten had 356 to 513, with a median of 366.
   That is one run of each, with other seeds, and the machines had idle cores. The default is unchanged until runs in turns, with kills and small heaps, agree.
3. **300 nodes on 120 cores start in 16 s, with none voted out in the log that we read, and do not hold their load.** Most stretches had a p99 of 1.3 to 3.3 s.
   Twice all versions nearly stood still for 10 to 20 s: in the ramp at 337,500 events/s, and in the last seconds. The first had no new roster and no line in any log, and its nodes used less CPU than usual.
   The cause is not known. The second came soon after we had read `dunlin.version_waits` and `dunlin.hot_keys`, so those are suspects. We did not save that table's rows for the stalls, which the next run must do.
