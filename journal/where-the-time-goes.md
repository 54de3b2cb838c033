# Where the time goes on 800 nodes

## The question

A revision takes 711 ms at the median on 800 nodes, and a node uses 0.15 cores. Which steps of an epoch take that time? Within a step, is it the typical machine or the last one? And is the last one always the same, so that avoiding it would do, or a different one each time, so that only racing replicas help?

**Why one machine cannot tell.** 100 nodes already fill 32 cores, so a run there measures the wait for a core. The noise of separate machines is the subject.

**Smallest cluster.** [Forty machines did not hold the load](eight-hundred-nodes.md#the-true-load-on-40-machines), so it takes 80 of 8 cores, and five for the generators.

## The run

One run of `6c01ac61`, which behaves as format 8's release and adds a flight-recorder event for each step. It had 800 nodes of one core, 266 shards, TLS, and 3,000 views of seed 70110.
The machines were virtual, with a tunnelled network, and their hosts were busier than in [the last runs](last-runs-on-real-machines.md).

```sh
machine.sh generate steady --rate 1500000 --writers 800 --batch 50ms --history 0 --ramp 120s --warm-up 15s --for 120s --seed 70111 --expect-faults
```

**The load was not sustained.** The answers were right, with 2.8 million rows compared.

| | p50, ms | p99, ms |
|---|---|---|
| revision to result, over the 120 s | 3,402 | 44,864 |
| acknowledgment | 2,106 | 39,840 |
| the last subscriber, in one generator's best 10 s | 730 | 1,182 |
| the limit, counted | 40 | 65 |

15% of the inputs were refused at least once, nearly all in the last 40 s.

**The limit.** A revision needs nine messages in a row: to its node, to the other replicas and back, to its key, through three exchanges, to the subscriber's node, and to the subscriber.
The quickest round trip between machines was 2.65 ms, so those take 12 ms. A sync takes 0.5 ms. A shard's 280 rows of one batch take 2 ms at the floor of 6.4 µs an event. The client's own batch adds 25 ms on average, and 50 at most.
That leaves out the cost of sending to 266 shards directly, which the grid trades for more hops. Under load the median round trip was 8.3 ms, which would add 25 ms.

## The phases

These are 153 epochs in 100 s at the full rate, which include the start of the overload. They were 610 ms apart on average, where the least is 186.
Times are milliseconds since the first owner began to close the epoch, as medians over the epochs, for the 266 owners. The table follows the longest chain of routes. Seven other exchanges and five other feeds run beside it.

| phase | half | 90% | last | tail | last, in the slowest 1% of epochs | last, in the best quarter |
|---|---|---|---|---|---|---|
| guests have agreed, writes are sent | 26 | 54 | 152 | 86 | 1,161 | 77 |
| writes have arrived | 189 | 217 | 289 | 38 | 1,982 | 136 |
| the close is synced on three nodes | 220 | 252 | 399 | 102 | 2,173 | 200 |
| the barrier has arrived | 415 | 460 | 490 | 27 | 2,420 | 246 |
| outcomes have arrived, writes are acknowledged | 495 | 548 | 574 | 29 | 2,674 | 252 |
| the first exchange is sent | 221 | 266 | 527 | 210 | 2,639 | 206 |
| it has arrived | 571 | 631 | 709 | 30 | 2,911 | 263 |
| the second is sent | 594 | 637 | 756 | 75 | 3,054 | 290 |
| it has arrived | 848 | 887 | 952 | 56 | 3,743 | 369 |
| the third is sent | 863 | 902 | 1,137 | 165 | 4,147 | 394 |
| it has arrived | 1,169 | 1,198 | 1,364 | 35 | 5,953 | 453 |
| the views' changes are sent | 1,171 | 1,276 | 1,459 | 92 | 5,956 | 468 |
| they have reached the subscribers' hosts | 1,477 | 1,522 | 1,564 | 25 | 7,052 | 503 |

The tail is the median of each epoch's own gap from 90% to the last, so it is not the difference of the columns.

An owner's own part of each phase, from having its input to sending, shows how little of that is work:

| own part, ms | half | 90% | last |
|---|---|---|---|
| asking its guests | 6 | 22 | 103 |
| logging on three nodes | 21 | 45 | 150 |
| tables, and the first exchange's rows | 0 | 1 | 122 |
| the second exchange's rows | 3 | 9 | 88 |
| the third's | 10 | 22 | 179 |
| the views' changes | 1 | 7 | 87 |
| **all six** | **41** | **106** | **729** |

From the last sender to half of the receivers, a round took 17 to 27 ms, and 55 for the second exchange. To the last receiver it took 75 to 175.

## What the machines did

| share of the time | an owner | a guest |
|---|---|---|
| computing: worker, helpers, mergers and the gateway's threads | 9% | 3% |
| sending and protocols: event loop, packer and clients' sockets | 12% | 3% |
| compiling | 4% | 2% |
| in a sync, at 0.5 ms each and 12 ms at p99 | 2.6% | 2.7% |
| stopped by the collector, for 14 ms at a time and 97 at p99 | 0.7% | 0.1% |
| all threads, in cores | 0.29 | 0.11 |
| its event loop was ready, and waited for a core | 6.2% | 2.3% |

The median machine was 65% idle. Its host took 6% of its time, and 21% at the 90th percentile. So up to the 90% mark the owners **mostly waited, for the last sender or relay of the round before**.
Of the 1,477 ms until half had the last changes, the typical owner's own parts were 41, and five rounds of travel about 145. The other 1,290 were waits for the last ones.

The threads' shares are from 68 machines. On twelve, the first comparison of clocks lost a packet, so their offsets were measured two minutes later, and their stolen time counts from their start. The offsets are good to about 3 ms.

## Why the last ones were last

| machine of the last sender | share of the tails' time | taken by its host |
|---|---|---|
| the worst | 59% | 63% |
| the next three | 16% | 23 to 39% |
| the next six | 13% | 6 to 44% |
| 56 others | 12% | |

**They had slower machines, and not more work.** The host took 10% of the mean machine, and 46% if each machine counts by its tails. The last sender was collecting garbage for a tenth of the tails' time. No node failed.
The worst machine's four owners were last on every route alike, so no hot key was the cause.

The rule that lets starved nodes stand aside marked two other machines, and readmitted them after two minutes. It marked the worst one only after the load had ended, though its pauses were the longest step of 93 versions. Each change of owners stopped writes for 0.3 to 6 s, on the one node whose log we read.

## What follows

- **It is the tail, so repeat the slow ones' work.** One machine in 80 took the cluster from a p50 of 0.7 s to refusing payments, with two thirds of the cores idle. That is the case for [runners and the wide log](what-the-redesigns-agree-on.md).
- **Avoiding slow machines would not do.** Even in the best quarter of epochs the last changes took 503 ms, and the worst machine had only 23% of those tails. 66 of the 80 were last at some time.
- **Racing alone may not reach 500 ms.** Argued from the typical parts above: 41 ms of work, 145 of travel, up to 186 in the open epoch, 50 in the client's batch, and four more messages of 4 ms make 440, with no tail at all.
  So the length of an epoch and the five rounds in a row come next. The second exchange's 55 ms of travel is the largest single part.
- **A slow spare must cost the others nothing.** The worst machine could not keep up at all, so a runner there will fall behind for good, and must not be waited for or buffered for.

# With spares, the wide log and late guests

## The question for 120 nodes

Do the first three stages hide a starved machine and a kill on real machines, and what do they cost there when nothing is wrong?

**Why one machine cannot tell.** Spares rest on a busy machine, and where all nodes share their cores there is no slow machine to hide.

**Smallest cluster.** 120 nodes are past the size at which a cluster gets guests by default, and have two hops. They take 15 machines of 8 cores. Each build has a generator's machine, so that one's check can run beside the other's load.

## What the 120 showed

One run of each build, one after the other on the same machines: `2f8e19d8` with the three stages, and then `6c01ac61`, which behaves as format 8's release. Each used its own Java client. Both had right answers, and **neither sustained the load**.

```sh
machine.sh generate run --rate 225000 --writers 120 --batch 50ms --history 0 --cards 1500000 --ramp 60s --warm-up 15s --for 145s --seed 70112 --expect-faults
```

These are waits until the last subscriber had a write, in ms, with the victims' own clients. The faults were fixed before the runs.

| stretch | before: p50 | p99 | three stages: p50 | p99 |
|---|---|---|---|---|
| 48 s with no fault of ours | 377 | 788 | **886** | **4,021** |
| 30 s with one machine's nodes stopped for 120 ms of each 200 | 1,092 | 12,480 | 869 | 2,334 |
| the next 28 s | 735 | 2,560 | 760 | 1,933 |
| 10 s from the kill of six nodes | 830 | 3,711 | 730 | 3,131 |
| the last 25 s | 423 | 1,881 | 858 | 1,619 |
| revision to result, over the whole run | 438 | 6,952 | 612 | 2,624 |

**The stages hid most of the starved machine, and little of the kill. With no fault they were worse.** That last comparison is not clean, since the hosts took up to 58% of a machine in that run, and up to 35% in the other.
But the median stayed above 700 ms in every stretch, so the usual case has probably become slower.

| with no fault of ours: half, 90%, last | before | three stages |
|---|---|---|
| writes have arrived | 50, 55, 61 | 88, 112, 152 |
| the close is committed | 66, 82, 96 | 114, 162, 253 |
| the barrier has arrived | 104, 109, 117 | 272, 285, 310 |
| the last changes have reached the hosts | 187, 191, 197 | 470, 487, 573 |
| ms between epochs | 163 | 324 |
| cores for an owner; for a guest | 0.36; 0.12 | 0.37; 0.33 |
| of a guest's, the compiler | 0.03 | 0.09 |
| an owner's event loop waited for a core | 4% | 13% |
| an owner was in a sync; stopped by the collector | 1.3%; 0.5% | 1.6%; 1.6% |
| the median machine was idle | 62% | 49% |

The new build's times count from the first owner's writes, since hosts no longer ask their guests. That takes about 12 ms off them. The limit is again about 40 ms.

**Why the last ones were last.** One machine had 79% of the new build's tails. Its host took 51% of it, and it was 9% idle. Its owners still close their epochs alone, and now share what is left of the machine with spares.
All nodes together used 74% more CPU. On a machine with little to spare, that makes its owners slower, and until [takeover](takeover.md) everybody waits for them.

**The rule for slow nodes did harm.** The new build went through 49 rosters before the kill, 17 of which marked or readmitted nodes of four machines, against 2 for the old build. A marked node's clients are refused, though a guest now holds up nobody.
That also ended a first try of this run while it made its views, and we started it again on the same nodes.

## What stands in the way

1. An owner alone closes its epochs. [Log first](log-first.md) and [takeover](takeover.md) are built in part, and are not in the product.
2. Spares should give way to the owners of their machine sooner than at 80% busy, and stolen time should count.
3. A slow guest should stay in the cluster. Only its shard should move.
4. Epochs grow when any node is short of CPU. They were twice as long here, and that rule is the likely cause.

The next run needs both builds on the machines at the same time, or several turns of each.

# With log first and takeover

## The question for 120 nodes, again

Is the usual case quick again, now that epochs follow the median machine? And does takeover hide a starved machine, a frozen one and a kill, as it does in the simulator?

**Why one machine cannot tell.** On its busy cores all spares rest, so nobody can take a log over.

**Smallest cluster.** The same 15 machines of 8 cores, and one for the generator.

## What the 120 showed this time

**Takeover did not hide the faults on real machines, and the third build was the worst yet.** There was one run of each build, with 8 nodes on each machine of 8 cores. The hosts took 8 to 13% of the median machine, and about half of the worst.

```sh
machine.sh generate run --rate 225000 --writers 120 --batch 50ms --history 0 --cards 1500000 --ramp 60s --warm-up 15s --for 190s --seed 70211 --expect-faults
```

The faults were fixed before the runs. These are waits until the last subscriber had a write, as p50 and p99 in ms, with the victims' own clients.

| stretch | the release, in the run above | `7ca2e2ec4` | `26df372a1`, with spares that never rest |
|---|---|---|---|
| 60 s with no fault of ours | 377, 788 | 553, 1,201 | 640, 2,973 |
| one machine's nodes stopped for 120 ms of each 200 | 1,092, 12,480 | 803, 1,638 | 1,551, 2,974 |
| 10 s from a freeze of one machine for 3 s | | 1,424, 6,107 | 5,524, 10,426 |
| 10 s from the kill of six nodes | 830, 3,711 | 5,133, 10,018 | 3,949, 8,842 |
| 25 s from their restart | | 1,642, 6,826 | 1,980, 9,574 |
| revision to result, over the whole run | 438, 6,952 | 574, 4,824 | 551, 4,816 |

Both had right answers and refused nothing, and neither was sustained. The release ran on other machines, with no freeze.

The third run was of `91018aed5`, with seed 70221 and a warm-up of 105 s. Its first try failed while it made the views, since a node was voted out. The hosts took 35 to 60% of four or five machines.
It stalled for 20 s with no fault of ours. **After the kill it made almost no versions for five minutes,** and refused the load. Versions came again once the rosters had stopped, at the 176th. We ended the run before it had caught up, so its answers were not checked.

| half, 90%, last, with no fault of ours | first run | second | third |
|---|---|---|---|
| the close is committed, and the writes are sent | 21, 50, 100 | 22, 40, 60 | 15, 31, 60 |
| they have arrived | 123, 136, 165 | 78, 87, 101 | 74, 84, 96 |
| the first exchange has arrived | 193, 218, 296 | 135, 147, 173 | 160, 175, 196 |
| the second | 257, 278, 392 | 184, 195, 214 | 263, 271, 293 |
| its changes have reached the subscribers' hosts | 291, 311, 431 | 220, 225, 249 | 315, 325, 353 |
| ms between epochs | 216 | 207 | 125 |
| cores for an owner; for any other node | 0.44; 0.37 | 0.46; 0.43 | 0.47; 0.43 |
| an owner's event loop ran; waited for a core | 14%; 17% | 15%; 20% | 16%; 15% |
| the median machine was idle | 37% | 29% | 36% |

The limit is still about 40 ms. A typical epoch is now as quick as the release's only when spares run, as in the second column. There the compiler, the worker and the event loop each took 23 or 24% of a node.

## Why

1. **Spares rest just when they are needed.** In the first run 32 to 58 of 80 rested at any time, on the machines that their hosts starved. A shard with no running spare has no takeover, and its owner's death begins a routing term.
2. **Spares that never rest starve the owners.** That is the second run's p99 with no fault. On these machines three runners do not fit.
3. **Needless routing terms.** A promoted spare called rounds lost that nobody needed, or that it had yet to compute. Each such call stopped every exchange. [That entry](terms-that-outlive-owners.md) has the fixes.
4. **Hand-overs fed on themselves.** The third build moved a shard whenever its spare's machine looked better, 75 times in all. A hand-over during a replay began another routing term, and so another replay.
5. **A chronically late owner is not taken over,** since the trigger adapts to it. One machine had 83% of the first run's tails.

The simulator had none of this. Its machines have CPU to spare, so its spares are always level with their owners. It showed a kill costing 65 ms.
We were wrong to put a new rule for hand-overs on real machines after only scripted tests. The next step is a simulation in which nodes share starved machines, and only then another run.

# On starved machines

## The question for 120 nodes, a third time

Which of the stalls above are left once hand-overs are rare, and does each later fix remove the stall that it was made for? Is the result then better than the release, with the same faults at the same time?

**Why one machine cannot tell.** Each of those stalls came from hosts that starve some machines and not others, and neither the simulator nor one machine had shown it.

**Smallest cluster.** 15 machines of 8 cores and a generator for each build. The machines are given back between runs.

## What the 120 showed, side by side

`4767b1d72` and the release ran at the same time, each on 15 machines of its own, with the same draws of faults. Both had right answers. The release's first try failed while it made the views.

```sh
machine.sh generate run --rate 225000 --writers 120 --batch 50ms --history 0 --cards 1500000 --ramp 60s --warm-up 45s --for 170s --seed 70312 --expect-faults
machine.sh faults $START 70313 starve@55 freeze@100 kill@125
```

| ms, over the whole run | the release | `4767b1d72` |
|---|---|---|
| revision to result: p50, p99, p99.9 | 400, 4,476, 22,656 | **300, 882, 2,742** |
| acknowledgment: p50, p99 | 298, 2,876 | 249, 625 |
| refused | 0.38% | nothing |
| the last subscriber's p99 in the worst 5 s of the starving; of the freeze; of the kill | 3,294; 6,596; 29,068 | 1,554; 4,996; 3,103 |

**That is the first sustained run through these faults,** so takeover stays the default. Nothing but the rare hand-overs, and the commit without the leader's sync, had changed since the run that stalled. The hosts were also quieter: they took 3% of the median machine, and 43% of the worst.
Five machines still had 89% of the tails' time, and a node used 0.40 to 0.45 cores.

## The question for 800 nodes

What breaks with three hops and 266 shards, and what does a kill of 40 nodes during a replace cost?

**Why fewer machines cannot tell.** 120 nodes have two hops, and a kill there takes two owners, where here it takes 13 and some of their spares.

**Smallest cluster.** Eight nodes kept a machine of 8 cores 61% busy, so ten would not fit. It takes 100 machines, which is the customer's one core for a node, and five for the generators.

## What the 800 showed

**The cluster collapsed with no fault of ours,** so the kill measured nothing, and the answers were not checked. It was the same build, on machines of which the median one was 48% idle.

```sh
machine.sh generate run --scenario churn --change-every 5s --rate 1500000 --writers 800 --batch 50ms --history 0 --ramp 80s --warm-up 40s --for 130s --seed 70322 --expect-faults
```

The ramp already had a p99 of 1.5 to 7.9 s. Ten seconds into the full rate, versions stopped for 70 s, and the cluster had not caught up when we ended the run three minutes later. The logs show one chain.

1. One host took 61% of its machine. The spares there rested, and its owners were marked slow.
2. That machine's eight nodes missed the answers to their pings, and so had five sound nodes voted out. Each counted as a witness of its own.
3. One of those owned a shard, which went to a resting spare on the starved machine. That began a routing term.
4. The new owner's replay of 38 epochs took 43 s, with a view's build in it, and everybody waited.
5. Meanwhile 38 owners were marked slow in one roster, and most nodes ran out of memory for recent changes.

Among 15 machines such a host and such a coincidence are rare. Among 100 they came within two minutes. We should also have run changes of views on 120 nodes first, at a seventh of the cost.

## The 120 again, with changes of views

`b1ab1e552` lets a shard go at [its quickest runner's pace](slow-machines.md), counts one machine's accusers once, promotes spares that lag, and has subscribers [follow on two nodes](second-node.md). Its nodes had their code cache.
The run was as above, with `--scenario churn --change-every 5s`, a shorter warm-up, and seeds 70331 to 70333. The kill came during a replace. The hosts took 2% of the median machine, and 12% of the worst.

**The faults hardly showed.** The p50, p99 and p99.9 were 334, 773 and 1,114 ms, with nothing refused and right answers. The last subscriber's p99 in the worst 5 s was 821 ms in the starving, 943 in the freeze and 1,039 in the kill. It was 1,697 while the killed nodes caught up.

So the usual case is now the limit. The median machine was 68% busy, which made epochs 167 ms long, and an epoch then took 170 ms. A node used 0.48 cores, and the tunnel about 0.9 for each machine. One replace took 113 s, where the median was 3.7.

`904fef2de` adds the relays, and ran with lower limits on inlining, on other machines, with seeds 70341 to 70343. It had 332, 848 and 1,180 ms, with nothing refused and right answers. So no gain showed, but machines differ too much between runs to say more.
A node used 0.52 to 0.58 cores. Every epoch waited about 45 ms for the slowest leader's close, mostly on one machine with slow cores. One step of a build took 3.3 s on the worker of one shard, on all three of its runners.

## The question for 800 nodes, again

Do 800 nodes now hold the load, and what does the kill cost? The run has only one replace, at the kill, since large steps of builds are known to stall it. The machines are as before.

## What the 800 showed this time

**They fell behind again, before the kill,** so the answers were not checked. This was `b7b42fbd4`, with the steady scenario and seeds 70351 to 70353. No sound node was voted out, and no routing term began.
Results were 1.3 to 4.4 s late for 90 s at the full rate. Then writes were refused, and the lag had grown to 76 s when we ended the run.

| ms since the first close began | half | 90% | last |
|---|---|---|---|
| the close is committed, and the writes are sent | 20 | 43 | **382** |
| they have arrived | 359 | 385 | 454 |
| the last changes have reached the hosts | 767 | 777 | 987 |

Epochs were 372 ms apart. The median machine was 49% idle, and a node used 0.33 to 0.35 cores. Five machines, whose hosts took 25 to 35% of them, had 86% of the tails.

1. **Their leaders kept the lead.** Their closes took 600 to 1,500 ms to commit, for minutes. The trigger of a takeover adapts to a shard's own past, and the spares were not ahead, since they wait for that log.
2. **The network was the short resource, as far as we can tell.** A machine's tunnel is two single threads, which took 82% and 73% of a core on the one sound machine that we looked at. The median round trip was 4 ms, and 39 on the worst machine. So bytes matter more than we had thought.

## The question for 800 nodes, a third time

Do they hold the load once a slow leader stays deposed, only one runner sends each hop, and links are compressed? If so, what does the kill cost? The machines and the plan are as before, with default JVM options and no code cache.

## What the 800 showed the third time

**They fell behind again,** and the answers were not checked. This was `f85b2933c`, with seeds 70361 to 70363. The hosts took 11% of the median machine, and 26% at the 90th percentile.
The ramp had a p99 of 1.0 to 1.5 s up to 1.2 million events/s. At the full rate the oldest write was 2 to 15 s late. Refusals began around the kill, and the lag was 56 s when we ended the run.

- Epochs were 316 ms apart, and half of the nodes had the last changes after 900 ms. A round took 80 to 150 ms, with a median round trip of 8 ms.
- Two machines had each sent 6 to 7 GB, which we put at 3,300 bytes an event, twice [the design's](bytes-between-nodes.md). Spares' packers were 60% as busy as owners', so spares sent much.
- Marks now ended after 10 s, and there was a roster every 5 s. One machine still owned shards that were 4 to 13 s behind.
- The kill began no routing term, and its vote took 1.4 s.

## The question for 800 nodes, a fourth time

Do spares send so much because they wait only 12 ms for their owner, and does the traffic then feed itself? Are relays better than the grid there? Machines differ too much between runs, so the settings take turns on one running cluster.
120 nodes cannot tell, since they hold the load with any of these settings that we have tried.

## What the turns showed

**Our guess was mostly wrong: a longer wait saved a quarter of the bytes, and no time.** This was `c299ab0e9` with settings read from a file (`cba2ab15c`, parked), and seeds 70371 and 70372. The hosts took 8% of the median machine, 35% at the 90th percentile, and 59% of the worst.

| a spare's wait, and the wait before an ask | MB/s that a machine sent, in two turns | the last subscriber's p50 in ms, after the recovery | p99 |
|---|---|---|---|
| 12 and about 190 ms, the defaults | 37, 34 | 1,022 to 1,164 | 1,337 to 1,549 |
| 40 and 400 | 31, 25 | 1,068 to 1,195 | 1,670 to 1,695 |

Each first turn was still catching up. The waits are for stretches of 5 s, three with the defaults and two without, and for one generator's share.

The turns with the grid told nothing, since two stalls fell into the run. The first began under the longer waits, and the second as the defaults' turn ended.

1. One owner lacked a round that nobody kept any more, and asked for a routing term. Subscribers had no version for about 45 s.
2. While the cluster caught up, a shard with no running spare spent 23 s on one epoch.

The lag reached 78 s. **Then the cluster caught up under the full load,** which none of the three earlier runs had done before we ended them, and held it for its last 30 s. This was the first run whose writers [leave a node that refuses](second-node.md). It had no kill.
The answers were right, with 4.3 million rows compared. Over the measured 100 s the p50 and p99 were 1,895 and 35,712 ms, and 14% of the inputs were refused at least once.

### What stands in the way of 800 nodes

- **A quiet epoch takes about a second,** where 120 nodes take 170 to 300 ms. Each of five rounds takes 130 to 190 ms, at a median round trip of 10 ms. We have not explained that, and have not traced one round hop by hop.
- **The slowest leader.** Nine in ten closes are committed after 49 ms, and the barrier reaches half of the nodes after 217.
- **A routing term costs 45 to 70 s** under the full load, and a starved machine can still cause one.
- **Nine copies of each row.** The floor is 195 bytes an event, and the machines sent about 2,300.
- No run has set today's code beside the release among 800 nodes. The release's best run, on quieter hosts, was better than all four of these.

# Hop by hop, and beside the release

## The question for 800 nodes, a fifth time

Where does a round's time go, hop by hop? Is today's code worse than the release on the same machines, and do two runners or one do better than three?

**Why fewer machines cannot tell.** A round takes 40 to 50 ms among 120 nodes, and they hold the load with every setting.

**Smallest cluster.** The same 800 cores, but as 200 machines of four. A machine's tunnel is two single threads, which eight nodes nearly filled, and the customer's nodes each have a machine. Eight generators share the clients' traffic for the same reason.
The builds and settings take turns on those machines.

## What the fifth run showed

**Today's design held the load, and the release did not.** The side build `949899dbe` adds the trace and the turns to `dc55884a6`. It ran first, and then `5a00cb2b` on the same machines, both with seeds 70421 and 70423.
We ended both before their checks, so no answer was checked. The hosts took 5% of the median machine, 28% at the 90th percentile, and 60% of the worst.

| at 1.5 million events/s | how late one generator's oldest write was, every 10 s, in s |
|---|---|
| three runners, the default | 3.3, 1.8, 1.6 |
| two | 1.5, 1.1, 1.1, 1.5, 2.0 |
| two, on the grid with no relays | 1.6, 2.4, 1.0, 1.1, 1.0 |
| one, on the grid | 1.4, 0.8, 6.6, 3.7, 3.1 |
| three again, on the grid | 9.7, 20, 31, 41, and after the kill 49 to 79, with refusals |
| the release | 5.6, 9.4, 15, and around its kill 26, 36, 32, with refusals |

- The release was already 5 to 20 s late at a fifth to three fifths of the rate. It has no code cache, and its ramp was 80 s against 100, so it was colder. Its best run, at 2,136 ms, had far quieter hosts. Spares stay the default.
- Today's build stalled once for 14 s in its ramp.
- Going back to three runners started 532 spares at once, and that collapsed the cluster. So the kill that followed measured nothing.
- **The hops are not the cost.** The barrier's three take 15 ms. [The trace](a-round-hop-by-hop.md) puts a third of an epoch's 600 ms on the slowest shard's close, and most of the rest on the slowest worker and relay of each round.
- Four nodes on a machine held where eight had not, with the same code. We take that for the tunnel, but the hosts differed too.

The release's first start failed, and cost 50 core-hours: we started it while some nodes of the other build still ran.

## The question for 800 nodes, a sixth time

With the trace's findings fixed, and default settings, what are the p99 and the cost of a kill of 40 nodes during a replace? The machines are as before, and the answers are checked.

## What the sixth run showed

**It held the load through the kill, refused nothing, and had right answers. Its p99 of 2,038 ms is just over the limit.** This was `44aa9b0cb`, with [the trace's fixes](a-round-hop-by-hop.md), [convoys](convoys.md) and quicker takeovers. None was timed by itself at this size.

```sh
machine.sh generate run --rate 1500000 --writers 800 --batch 50ms --history 0 --ramp 100s --warm-up 30s --for 120s --seed 70431 --expect-faults
machine.sh faults $START 70433 kill@205
```

The replace was of one more view, an aggregate of all large payments, which the check does not cover. It began 1.4 s before the kill, and took 12.6 s. The code cache was made once and copied to all machines.

| ms | p50 | p99 | p99.9 | most |
|---|---|---|---|---|
| revision to result | 606 | 2,038 | 3,016 | 18,688 |
| acknowledgment | 387 | 1,260 | 2,614 | 18,480 |

The waits until the last subscriber had a write, with the victims' clients, were 619 and 1,366 ms at p50 and p99 in the minute before the replace. In the kill's own 10 s they were 1,655 and 5,956.

Results were already 1.3 s late from the replace's first steps when the nodes died, and the vote came 2.5 s later. No trace spans the kill, so we cannot say what the rest is. The few longest waits were [single writers on a starved machine](second-node.md).

## The question for 800 nodes, a seventh time

Does the final code hold the main job itself, with a change of a query every 5 s, as the release's 3,562 ms had? The seeds are 70441 to 70443, and the kill and the window are as in the sixth run. Whatever it shows is reported beside that run.

Thirty of the machines then answer another question, for which one machine has too few cores: do 30 nodes of four cores sustain the peak day's 4.5 million events a second?

## What the seventh run showed

**With changing queries it fell behind, so the main job is not met.** This was `4fb05ddba`, with `--scenario churn --change-every 5s`, and no flight recording. **Its answers were not checked:** the generator gave up when none of its last writes had been saved for 60 s. A new write took 1 s just after that, and we do not know what held those.

| ms | p50 | p99 | p99.9 | most |
|---|---|---|---|---|
| revision to result | 2,468 | 64,448 | 77,696 | 210,048 |
| acknowledgment | 1,370 | 64,832 | 78,656 | 142,720 |
| a new view, until it was live | 33,152 | | | 305,408 |

23% of the inputs were refused at least once. Of 61 changes, 25 were skipped, since too many were under way.

1. The ramp has no changes, and its p99 was 1.0 to 1.5 s from 600,000 events/s on.
2. With the full rate and the first changes, the oldest write was 4 to 9 s late. Four to ten builds ran at once, and the logs name the workers as the longest step of most slow epochs. Four nodes were voted out, and came back.
3. After the kill the lag grew by a second each second until the load ended. No log of the 170 machines that we read has a routing term.

**The run cannot tell the changes from the machines.** The hosts took 8% of the median machine, against 4% in the sixth run, which was 41% idle where this was 26%. The queries differed too, and the builds hardly did.
The release held this scenario with 3,562 ms, on quieter hosts. We did not run it here, so today's code may well be worse at it. Our guess is that builds take the CPU that three runners need, on all three at once. They should give way first, and that is untried.

We deleted the generators' traces by mistake before they were fetched, so the kill's own 10 s have no figure. The pool had refused to grow the earlier cluster past 500 machines, counting those that were given back, so this run had a new one of 208.

## What the 30 showed

**They did not sustain it.** The answers were right, with 3.6 million rows compared. Over 30 s the p50 and p99 were 26 and 44 s, and 1.9% of the inputs were refused. The nodes were new processes of `4fb05ddba`, with heaps of 11 GB and a machine each.

```sh
machine.sh generate run --rate 4500000 --batch 20ms --history 0 --seed 70452 --expect-faults --ramp 50s --warm-up 10s --for 30s
```

They were already 20 s late at 1.8 million events/s, in a ramp that was too steep for cold code, and never made that up. So the run does not show their highest rate.
An event took 23 µs of CPU. At that cost 4.5 million need 104 of the 120 cores, before the tunnels take theirs.
