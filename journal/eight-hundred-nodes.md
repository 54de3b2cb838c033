# 800 and 1,000 nodes

## The questions

1. Do 1,000 nodes start within 2 minutes, with none voted out, now that [a start has a grace](a-thousand-starts.md)?
2. Do 800 give right answers through a restart of 5% while queries change, and what breaks first at that size?
3. Do 30 large nodes keep a p99 of 1 s at 1.5 million events/s under `hot-root`, and while a node joins or drains every minute?

**Why one machine cannot tell.** 800 idle processes need more than its 125 GB, and it holds a third of that rate.

**Smallest cluster.** 15 machines of 8 cores and 32 GB hold 1,000 small heaps, and one more runs the generator. They lack the CPU for 800 nodes' true load, so the second run has a lighter one.

## The first runs

Each is one run of `3dc71868`, with a shard on every node, TLS and a code cache.

**1,005 founders** with heaps of 224 MB took writes 179 s after their launch. Launching 67 JVMs on each machine took about 70 s, the first founder's round of questions 46 s more, and the founding 62 s.
Two nodes of one machine were voted out and came back. One of them had stood still for 7.6 and then 10.2 s. Before the grace, about 180 were.

**810 founders** with heaps of 340 MB were ready 45 s after their first roster, with none voted out. Idle, a node used 0.03 cores besides its compiler. Then two things broke:

1. The first 300 views kept every cold event loop busy for seconds, on a seventh of a core. 85 nodes were voted out, and a `CREATE` failed. A second try made them in 28 s.
2. At 40,000 events/s from 810 writers, results were already 10 s late. Then 42 nodes were killed and started again. Their starts and the recovery starved others, **78 live nodes were voted out**, and each of 21 rosters began the recovery anew.
   No version was finished for over 60 s, so the benchmark gave up, and checked no answer. The cluster was whole again 70 s after the kill.

## A grace after false alarms

The nodes that were voted out had stood still for 0.7 to 8.4 s, where such a cluster allows 2.7.

| way | verdict |
|---|---|
| Longer waits at all times | Every power cut would cost that much more |
| The start's grace after any return of several nodes | A cluster that restarts in batches would always have it, though its machines have CPU to spare |
| **6 or 9 s more, once three members have come back as the same process** | Built. Those were alive when they were voted out, every node can see that in the rosters, and a healthy cluster never pays. It ends as the start's grace does |

A partition that heals looks the same, so a hang just after that is noticed later. The first few false alarms still happen. `LargeStartTest` has both cases.

## Informants that shared a machine

While founders wait, each asks an informant every second, over a new TLS connection. The informants were the first 32 addresses, which were all on the first founder's machine.
That machine had no idle time for the 46 s, while the others were 75% idle. Now every 32nd address is an informant.

## The questions again

With a shard on every third node, and those two changes: do 1,000 start in time, and do 800 give right answers through a restart of 5%? The third question above is still open.
At 0.16 cores a node, 800 nodes need 40 machines for their true load, and three more for generators. If only 16 can be had, the load is again a light one.

## The true load on 40 machines

One run of `609e62a2`, with 20 nodes of 1,100 MB on each machine, seed 81407 and 800 writers. The 800 nodes took writes 11 s after their first roster, with none voted out, and made the 3,000 views in 53 s.
**The load was not sustained,** even in the ramp, and the run was stopped with no answer checked. The nodes used 130 of the 320 cores. Two machines had three quarters of the longest steps' time:
their hosts took 23 and 45% of their CPU, and 20 nodes left them nothing to spare. Nobody was voted out.

**The next question:** is that load sustained if a machine that loses half of its CPU still has enough? That takes 80 machines with 10 nodes each, which is near the customer's core for each node. Those two machines are left out.

## The true load on 80 machines

One run of the same commit, with heaps of 2,400 MB and seed 81408. **It was not sustained either,** and no answer was checked. The nodes used about 160 of the 640 cores, and the views took 46 s.

The host of one machine took 76% of its CPU, and nine others lost 25 to 40%. That one machine's three owners had the longest step of 139 of 160 versions, mostly `pause`, at about 0.9 s each.
**For over three minutes nothing moved their shards,** though each had two idle followers. The rule for slow nodes looks at busy workers, and these waited for their event loops.
We then killed that machine's ten nodes, with the load 110 s behind. Versions stood nearly still for 30 s, and then another starved machine set the pace.

### Starved nodes stand aside

| way | verdict |
|---|---|
| Read the stolen time in `/proc/stat` | Argued. It misses a CPU limit and a noisy neighbor, and many machines that lose a third hold nobody up |
| Any node that loses much of its time marks itself | Argued. In a cold start all do |
| **An owner marks itself if versions have blamed its pauses for 30% of the time** | Built, for clusters with guests. A version blames only one node, so this compares nodes with no new message. Guests hear of no blame, so they follow a slow node of their machine if they lose time too |

The limits were chosen from that run's rows, and are not tuned. A marked node is still one of three replicas, so its shard's writes still wait for it.

**The next question:** does that let the same 80 machines sustain the load?

## 800 nodes hold the load

One run of `5e7b9a2c` on 80 new machines, with five generators. Its ramp was twice as long as before, and it had other changes too, so the gain cannot be given to one of them.

```sh
dunlin bench --rate 1500000 --writers 800 --batch 50ms --history 0 --ramp 240s --warm-up 30s --for 130s --seed 81409 --expect-faults
```

| | |
|---|---|
| 3,000 views made, snapshots taken | 26 s, 2.9 s |
| cores for a node, at 1.2 million events/s | 0.15 |
| last subscriber, in the 12 stretches of 10 s at the full rate | p50 356 to 615 ms, p99 573 to 1,122 |
| acknowledgment p50 | 248 to 372 ms |
| 40 nodes killed, and started 5 s later | p99 5.0 s in that stretch, then 2.5 and 1.5. No live node was voted out. The clients counted 14 refusals |

One machine, which lost 40% of its CPU, stood aside 40 s after the founding. It came back after its two minutes, and left again within 5 s. Each of those cost a few dozen refusals in the ramp. So 790 nodes took input.

**The answers are unchecked.** One generator gave its check of 440 million inputs up, and printed no cause, which it now does. It may have lacked disk or memory.

## The run with checked answers

One run of `3431b1fb` on 80 other machines, with no fault. A run of its own warmed the nodes for 220 s, so this one had `--ramp 16s --warm-up 10s --for 125s --seed 81413`, and generators' heaps of 18 GB.

**The answers were right,** with 2.3 million rows compared, and nothing was refused. A node used 0.15 cores. **But it was not sustained:** the revision p50 was 607 ms, and the p99 7,504.
One machine lost 57% of its CPU to its host, and had the longest step of most versions. For 10 s its nodes paused for up to 2.3 s at a time, which made that p99. In the stretches of 10 s away from that, the last subscriber's p99 was 0.9 to 1.4 s.

No node stood aside. That machine's usual steps were `workers`, which the rule does not count, and its long pauses were too few.
Untried: counting all of a node's own steps, and judging by machine. A hot key's root must not then pass for a starved node.

## 30 large nodes on 120 cores

Beside the third question, we asked for their highest rate, on the way to a peak day's 4.5 million. Both are single runs of `66712336`, on the same nodes, with `--batch 20ms --history 0`.

| run | result |
|---|---|
| `hot-root` at 1.5 million/s for 125 s, seed 81410 | Nothing refused. The last subscriber's p99 was 0.6 to 0.8 s in about half of the stretches of 10 s, and 1.1 to 1.9 s in the others. **Unchecked:** a generator gave up as above |
| `steady` at 3.5 million/s for 50 s, seed 81411 | Not sustained: 1.1% refused, p50 1,065 ms and p99 2,390. 53,507 events a CPU-second, and right answers |
| its ramp, for 15 s at each rate | p99 617 ms at 2.1 million/s, and 832 ms at 2.8 million |

A join or a drain every minute was not run, nor was the start of 1,000 repeated.
