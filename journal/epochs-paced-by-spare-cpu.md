# Epochs paced by spare CPU time

**Problem.** At 420,000 events/s a revision took 123 ms at p50 while half of the cores were idle. An epoch lasted three times as long as epochs took to finish, so it was always at its limit of 100 ms.
An input waited half of that, and then behind 100 ms of other inputs at every step.

**Method.** Five nodes of 6 cores and 12 GB, touched beforehand, on one quiet machine with 32 AMD EPYC cores. 3,000 queries of seed 38101, 3 million cards, `--probe`, and no TLS.
Answers were not checked in these runs. The throwaway trace and its script are on the branches `try/waits-trace` (`be248bb6`) and `try/waits-knobs` (`c06bf11f`).

| epochs | runs | revision p50, ms | p99, ms | events a CPU-second |
|---|---|---|---|---|
| the old rule: 100 ms | one of 33 s | 123 | 256 | 27,519 |
| fixed at 25 ms | one of 33 s | 64 | 245 | 21,474 |
| the new rule: mostly 20 to 25 ms | three of 44 s | 76, 67, 61 | 253, **2,952**, 241 | 20,551, 21,746, 20,963 |

The last row's runs took turns through [four settings for background work](background-work-after-a-checkpoint.md), which barely move the p50. Its second run had one stall of 3 s, and was not sustained.

## The rule

Short epochs cost four more cores there, or about 4 ms for each shard and epoch. A fixed 25 ms would take those from the highest rate too. So the multiple moves between 0.5 and 3.
It rises within a second while some node uses over 80% of its cores, and falls within five. The 80% and both speeds were chosen by argument, and not tuned.

- The first node to close an epoch closes it for all. So a node's own load cannot decide, and one bit in the barrier says whether any is busy.
- Where other programs take the cores, a node's own CPU time looks low. The length is therefore still a multiple of the time to finish, which then grows.
- A new routing term starts at 3, so a failover gets the cores that it had before. An idle cluster's epochs are unchanged.

**The cost** is a quarter fewer events for each CPU-second at this rate. A cluster's CPU use now overstates how near it is to its limit.

## What is left of the 62 ms

At p50, in ms after an epoch's first close: the last node closes at 4, the barrier is complete at 11, the aggregates have their rows at 20 and are done at 29, and the last change is on its subscriber's node at 36.
Before that come 5 of batching in the generator, and half an epoch. A sync takes only 0.4, so we suspect the dozen hand-offs between threads in a commit of the log. Those were not timed one by one.

A client's virtual thread waits on a monitor, so the JDK's unblocker thread is one more hand-off for each request and answer, with 0.7% of a node's CPU time. `7bcd126b` (`try/waits-park`) parks it instead. That was neither compiled nor timed.

## Against the release, at 600,000 events/s

Five nodes of 6 cores on the quiet machine, in turns, with `--history 2000000 --ramp 12s --warm-up 15s --for 30s` and the seeds 77141 and 77142. All runs were sustained, with right answers.

| commit | epochs a second | revision p50, ms | p99, ms | events a CPU-second |
|---|---|---|---|---|
| `8a6c6b5f` | 10 | 295, 172, 168 | 605, 494, 560 | 30,221 (busy host), 36,469, 36,866 |
| `3dc71868` | 25 to 34 | 83, 79, 99 | 225, 196, 245 | 29,590, 30,172, 30,294 |

So half the wait cost 6 µs an event, if the pace is the whole difference. This was not the highest rate of either commit. [Later code](fewer-frames-and-wake-ups.md#at-the-highest-rate) sustained 1,050,000.

## Later changes

- **The machine's load counts too.** Nodes that share a machine each saw a third of a core in use while it was full. In a large cluster such a shortage also raises the longest epoch. Neither was timed.
- **The time to finish is a median** of 15 epochs, and the least multiple is two thirds. The mean followed the few slow epochs after a checkpoint, and lengthened the epochs after those.
  Three one-core nodes at 8,000 events/s, on a busy machine, went from a p50 of 82 and 71 ms to 60 and 46, for the same CPU (6,219 and 5,965 events a CPU-second, against 5,863 and 6,159). Those runs had [fewer wake-ups](fewer-frames-and-wake-ups.md#small-clusters) too.
- **No CPU is spent on a wait under 35 ms.** At 150,000 events/s the sixth hour closed 55 epochs a second and cost 89 µs an event, for a p50 of about 41 ms where the goal is 50.
  A fixed floor of 40 ms would miss that goal at higher rates, where epochs take longer to finish. So an epoch grows until half of it plus the time to finish is 35 ms, but to twice that time at most, which leaves a light plan at 20 ms.
  The 35 is the goal less about 15 ms in clients and gateways. Its gain was not timed by itself.
- **Clusters with spares have [another rule](slow-machines.md#the-length-of-an-epoch),** which follows the median machine. Time that a host takes now counts towards a machine's load in both.
