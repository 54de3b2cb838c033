# From 64 nodes to 800

## The problem

The largest cluster had been 64 processes on one machine. The figures of the runs below are in [scale](../docs/performance.md#large-clusters). This page has what we changed, and why.

## What reading found

| what grew | what we did | other ways, only argued |
|---|---|---|
| A proposer called every member, and three candidates took every petition. With TLS that is 2,000 handshakes on one node, in the middle of a failure | Votes and petitions are relayed along the grid (`Courier`). Each hop picks its digit at random, so a repeat goes another way, and each repeat also calls 32 silent members directly | Keep the candidates' links open: it makes a few nodes special. Add up promises on the way: Paxos would have to change, and a promise carries a petition |
| Every founder asked every other, and each answer listed all founders | Only the first asks all. The rest ask one node above them in a tree, and one at random | |
| The next roster looked at every member for every replica | It first compares with the least loaded member | |
| Waits that suit 5 nodes. A false alarm is as many times likelier as there are nodes | The membership's whole clock runs two or three times slower (`Tempo`), so its twenty or so waits keep their order | A setting for each wait |
| Epochs of 20 ms | 25 ms more for each doubling. The step is a guess that fits the two sizes tried, and no sweep was run | |

Words, forwarded writes, feeds and reads used the grid already. A read and a write that touch every shard still cost their gateway one message for each shard.

## Trials on 100 nodes

Ten machines of 6 cores, with ten nodes each, under all 3,000 queries. Epochs were 200 ms. Each row is one run of 30 or 40 s, with right answers.

| events/s | hops | what differed | revision p50, p99 (ms) | events per CPU-second |
|---|---|---|---|---|
| 187,000 | 2 | new processes, and no ramp | fell 10 s behind in the warm-up | |
| 150,000 | 2 | the same processes, writes every 10 ms, G1 on one thread, no TLS | 668, 2,304 | 5,082 |
| 187,000 | 3 | a ramp, writes every 50 ms, a touched heap, G1 on three threads, TLS | 339, 795 | 7,492 |
| 187,000 | 3 | as above, with ZGC and one shard a node in place of three | 247, 836 | 8,590 |
| 187,000 | 3 | as above, with 15 ms between a link's frames and an untouched heap | 329, 1,047 | 8,016 |

- **The compiler** took two to three cores of each machine for a minute and a half. Lowering its threads' priority and its inlining did not cure that on 800 nodes. The benchmark got a ramp.
- **Untouched memory** stalled hubs in the kernel for seconds, and got healthy nodes voted out. With `-XX:+AlwaysPreTouch` that did not recur on these machines.
- **Spacing frames** (`6c61a3a7`, since removed) was to let more parcels share a frame. I expected half the packets. There were about as many: 48,000 segments a second on a machine, against 51,000.

## The shape of the trees

Both ran on 800 nodes with 1.5 million events/s offered. Neither sustained it, and they differ in more than shape, so this is no clean comparison.

| shape | links | machines | writes every | epochs took | revision p50, p99 (ms) | refused | events per CPU-second |
|---|---|---|---|---|---|---|---|
| three hops: 10, 9, 9 | 25 | 42 | 50 ms | about 500 ms | 3,320, 5,904 | 10.4% | 8,846 |
| two hops: 20 inside a machine, then 40 | 58 | 40 | 100 ms | about 550 ms | 2,350, 8,008 | 4.7% | 8,406 |

I had meant to try each at several epoch lengths. Neither reached the length that was set (186 and 350 ms), since the slowest machine set the pace.
Two hops send each row over the network once and not twice, and three have under half the links. The runs cannot tell which weighs more.
We kept two hops, and made the first stay inside a machine where all machines have as many nodes.

## Why 800 nodes on 320 cores fall short

An epoch costs each node about 50 ms of CPU even at a tenth of the load: 125 cores for 120,000 events/s, at three epochs a second. Each of up to 19 routes sends on each of 58 links,
and each frame wakes a thread. Hubs ran for a tenth of the time, and on the slowest machines waited for a core for another eight tenths.
That cost follows nodes x links, so the same cores do far better as fewer nodes. The next things to try are one feed route in place of one for each stage, and one set of links for all nodes of a machine.

**A wrong diagnosis.** In one run two workers used half a core each, and the median used 4%. They were loading ranks. I took it that all leaderboards of a window shared a root, and put a
constant into their partitions (`b231d7c1`, since removed). But the operator's number was in the hash already. The likely load is that of one leaderboard, whose root gets two rows for each merchant that changed, in each epoch.
A top-N in two levels would spread it, and is not built.

## Rosters that undo recoveries

After 40 nodes were killed, the failover took 12 s. Rosters for the reports, the returns and the balancing came about every 5 s meanwhile, and each began the recovery and the subscribers' catching up again.
So past 64 members such a roster now waits until the proposer serves, and then for as long again, up to 24 s. That came after the run, and only a test of the membership has shown it.
