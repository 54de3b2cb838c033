# What a node of a large cluster spends on being one

Among 120 one-core nodes, each used 0.43 cores for 0.12 of work. The goal is 0.2. **These changes do not reach it.** They take off about a twentieth, and more past 256 nodes.
All figures are single runs on one shared virtual machine of 32 AMD EPYC cores, with TLS and one shard for each node. Answers were not checked unless it says so.

## Where the CPU goes

81 nodes with heaps of 384 MB and a code cache, on 29 cores, at `081c761d`: 3,000 queries, 400 subscribers, and 50,000 events/s from one writer. The cores were full.
Ten nodes were profiled for 25 s, in the fifth minute after their start.

| threads | share | of that |
|---|---|---|
| event loop | 28% | sockets, TLS and Netty 15, exchanges 6.5, turns 3 |
| compiler | 21% | it was 36% in the minute before |
| worker | 16% | |
| G1 | 9% | |
| checkpoint thread and mergers | 7% | |
| log's writer | 3% | |
| membership | 3% | |
| clients' threads and timers | 5% | |

We expected timers and pings to be a large part, and they are under a tenth together. Two things are larger:

- **The compiler.** Every node compiles the same code, for about 40 CPU-seconds. With a third of a core for each node that lasts over five minutes, so a short run on one machine mostly measures it.
  It is also half of the CPU while the views are made and the first snapshots taken.
- **Frames.** A link carries about five in an epoch: the barrier, and one for each depth of the plan. Only fewer links, fewer depths or longer epochs reduce that.

## Each change

CPU is in ms a second for each node.

| change | before | after | how it was measured |
|---|---|---|---|
| The port's loop looks at the tenure every 400 ms, not 25 | 3.0 | 1.8 | both builds side by side in one cluster of 24, core set |
| Fewer looks for connectors, and by the freshness probe | 6.3 | 4.5 | the same |
| A slowly growing replica is weighed for merges at every fourth cut | 7.5 | 6.5 | the same. Under the full set, weighing was 55% of that thread |
| Closing epochs stand in for partners' pings and for padding. Links confirm every 2 s from 12 links on | 20.7 | 17.4 | two clusters of 18 in turn, with only the first compiler. Other threads were about 9% dearer in the second |
| Three hops past 256 nodes | 55 links | 25 | counted, at 800 nodes |
| One shard for each node past 64 founders | 3 shards | 1 | not timed. Earlier runs put a shard at 3 to 5 ms an epoch |

Pings to partners start again half a period after the last epoch closed, so a dead link is found as soon as before on average. A fault of only the control connection between two partners now takes up to ten periods to find.
Partners' pongs also spread news of the members. Without them, no node of 64, 256 or 800 lost touch in the simulated world, with delays of up to 250 ms.
The first try waited a quarter of a period, and gained nothing on saturated cores, where epochs were further apart than that.

A third hop encodes each row once more. An earlier run of 16 nodes cost the same under load with 15 links in one hop as with 6 in two, so a hop is worth about nine links.
By that count it pays from about 150 nodes. It also adds a wait to each of an epoch's five exchanges, so the limit is 256.

## What did not help

**A nap.** The event loop slept for 3 ms after each turn that read frames, so that one wake-up would serve several (`eeb7a389`, branch `try/nap`). Where nodes share cores, it wakes under 200 times a second anyway, and the nap changed nothing: 44.6 against 46.4.
Two nodes of 18 that had a core to themselves went from 385 to 296 wake-ups, and from 120 to 114, which is within the noise. It would add about 20 ms to each result.

## The collector

Eight nodes in one cluster on four cores, two with each collector, with heaps of 1.1 GB, the full set and 1,000 events/s each. These are the fourth and fifth minutes of load.
Pauses are wall time on shared cores, about three times their CPU time.

| collector | CPU without the compiler | paused, ms a second | p90, longest pause (ms) |
|---|---|---|---|
| G1 | 207 | 23.7 | 47, 114 |
| Serial | 202 | 9.4 | 97, 383 |
| ZGC | 236 | 0.3 | 3, 21 |
| Shenandoah, generational | 244, of which 34 in two threads that poll | 0.3 | 1, 37 |

G1 stays. Serial saves little, and its longest pause grows with the heap. ZGC costs 14% more, and needs a larger heap since it has no compressed pointers.
Among hundreds of nodes some node is always in a G1 pause, so a collector without pauses may still win on latency. Only nodes with a core each can show that.

## Other flags for a node of one core

The same method, on a busier machine, just after `bc480b28`, in the fourth minute of load. No default was changed.

| flags | CPU without the compiler | pauses a second | paused, ms a second | p50, p90 (ms) |
|---|---|---|---|---|
| the defaults | 206 | 1.12 | 41 | 32, 67 |
| no concurrent refinement | 208 | 1.19 | 41 | 29, 68 |
| a young space fixed at 275 MB (`G1NewSizePercent=25`) | 194 | 0.16 | 11 | 44, 119 |
| only the first compiler | 291 | 1.09 | 36 | 28, 61 |

With one thread on a shared core G1 misses its goal of 25 ms, and shrinks the young space, which gives seven times as many pauses that are little shorter.
A larger floor looks right for such nodes. It is not the default, since a node with a core of its own may meet the goal, and that was not measured.
