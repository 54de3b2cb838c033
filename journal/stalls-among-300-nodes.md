# Stalls among 300 nodes

## The questions

1. [300 nodes twice stood nearly still](a-writer-for-each-node-on-real-machines.md) for 10 to 20 s, with less CPU in use than usual. What did they wait for?
2. What makes the wait of 30 large nodes at 1.5 million events/s, now that epochs are paced by spare CPU?

**Why one machine cannot tell.** No run of 36, 81 or 120 nodes has shown such a stall, and 300 loaded nodes need 90 cores and 400 GB. One machine holds a third of the customer's rate.

**Smallest cluster.** The 15 machines of 8 cores on which it was seen, and one for the generator. Each machine logs its CPU, memory, page faults and TCP resends every second, and each node its collections.

## 300 nodes

One run of `3dc71868`, with the earlier run's options and seed 81402, was stopped in its ramp. It stood nearly still twice.

| when | `dunlin.version_waits` named | that machine |
|---|---|---|
| the first 20 s of load, at 112,500 events/s | `pause` and `workers` of 3.5 to 7.6 s, all on one machine | had no idle time. Its host took up to 37% of its CPU, and 20 cold JVMs were compiling |
| for 30 s, at 337,500 events/s | `pause` of 0.8 to 3.1 s, all on another | lost 25 to 45% of its CPU to its host. The others were up to 40% idle |

Memory, page faults and TCP showed nothing. The longest collection on those two machines took 0.8 s, against 0.2 s on a quiet one.

**So these stalls were one starved machine, for which all others waited.** That also explains the low use of CPU in the earlier run, though its machines were not sampled. Reading the system tables, which we had suspected, played no part here.
Nothing moves shards off a machine whose 20 nodes are all slow in turn. The compiler took 24% of the nodes' CPU in the sixth minute.

## 30 large nodes

One run of the same commit at 1.5 million events/s, with seed 81403 and **unchecked answers**. Nothing was refused.

| | `8a6c6b5f`, on other machines | now |
|---|---|---|
| an epoch | 175 ms | 115 ms |
| acknowledgment, p50 | 190 ms | about 80 ms |
| last subscriber, in stretches of 10 s | | p50 288 to 591 ms. p99 540 to 760, and twice over 1,300 |
| cores for a node | 1.5 to 2.2 | 1.5 to 1.9 |

A version took 209 ms at p50 from its close. Its longest step was nearly always one node's workers, at 110 to 150 ms for about 20 ms of CPU a shard.
Four machines had four fifths of those. The three of them whose logs we fetched lost 10 to 18% of their CPU to their hosts, and most others 2 to 5%. So on these machines the slowest host sets the wait.
