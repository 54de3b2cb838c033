# One slow machine among many

## The problem

[On 120 real nodes](where-the-time-goes.md#what-the-120-showed), spares made the case with no fault worse: a median of 886 ms, against 377. Hosts took up to 58% of some machines' CPU. The logs showed how that reached everybody.

| what happened | why |
|---|---|
| Epochs were 324 ms apart, and not 163 | Their length was a multiple of the time to finish, which the slowest machine set. One busy owner also raised the multiple for all |
| 49 rosters in five minutes | Guests were marked slow with their machine's owners, and each marked witness was replaced |
| The worst machine was never marked, and its spares never rested | Its three owners split the blame. And the JDK's load leaves stolen time out, so a machine with 10% idle read as 80% busy |
| Eight nodes were voted out when their marks ended | A marked node had stopped following the catalog. Its event loop then stood still for 5 s, probably to plan 3,000 views, and passed for stuck |

## The length of an epoch

One run had 30 nodes with 10 shards and three hops, ten nodes to each eight cores of a quiet virtual machine, with no TLS. It had 3,000 views and the customer's 5,600 events/s for each shard.
The settings took turns of 8 s, twice each (`bd18d3b9`). Answers were right. Cores leave the compiler out.

| epoch, ms | result p50, ms | p99 | cores for an owner | of that, the event loop | cores for a spare |
|---|---|---|---|---|---|
| 60 | 135, 130 | 258, 231 | 0.50 | 0.21 | 0.39 |
| 120 | 188, 171 | 374, 254 | 0.38 | 0.13 | 0.32 |
| 240 | 255, 252 | 402, 389 | 0.30 | 0.09 | 0.24 |

So **each millisecond of an epoch costs a result 0.7 ms,** and an epoch costs an owner 14 to 20 ms of CPU. An owner had 12 links there, and has 51 among 800 nodes.
At about 50 µs a frame with TLS, we put an epoch at 28 ms for an owner of 800 and 14 for a spare. Half a core for the mean node then allows epochs of about 85 ms. That is argued, and the least length is now 86 ms there, and 59 on 120 nodes.

| rule | verdict |
|---|---|
| A multiple of the time to finish, which any busy node raises | Kept where there are no spares. There every result does wait for every node |
| A fixed length | `--epoch-millis`. It cannot suit both quiet hosts and busy ones |
| Grow when a third of the shards are short of CPU | Argued. In the real run, a third of the machines were starved at once |
| **Grow by 30% a second while the median shard's machine or worker is over 65% busy, and shrink by 10%** | Built. The barrier counts shards on both sides, so it needs no new message |

A shard stretches its epochs only if all its runners are behind. And a node closes at once when it hears that another has, where it used to wait for half of the least length.
Neither of those two was timed by itself.

In the [simulator](#machines-in-the-simulator), bounds of 65, 75 and 85% gave medians of 150, 142 and 141 ms, with the same p99. That little is not worth the headroom, so the bound stays.

On real machines the median one was at that limit, and epochs settled at 207 and 216 ms. So there the CPU sets the length, and not the least length.

## Machines in the simulator

Three real runs failed in ways that no simulation had shown, because each simulated thread had a core to itself. In `CrowdedCluster`, up to eight nodes share as many cores. A task waits for a core, event loops go before workers, and the host takes cores away in turns of 8 ms. The load meter sees all that.
A task costs 0.25 ms and a row 0.7 ms, which keeps a machine about 65% busy, and every node has a writer and a subscriber. It has no compiler and no collector, and its event loops are about twice as busy as real ones.

Its first run stopped for good, on [a bug](bugs/resting-spare-leaves-a-record-unsynced.md) that no test had met. We got two things wrong in it. A worker's long task first kept its core, so that builds passed for pauses of all nodes.
And its meters first read no CPU time, so a build's steps grew to seconds.

## The quickest runner sets the pace

The real runs' logs showed two causes.

| what was seen | cause |
|---|---|
| With no fault, the last subscriber's p99 was 3 s, while one machine had 60% stolen | A spare hid its owner from the other shards, but not from the owner itself. The owner's own rounds waited for its own part, so its subscribers, its acknowledgments and its guests lagged with its workers |
| Versions crawled for 20 s | A shard was handed over just as a roster began a routing term. Some owners then replayed for 15 s, and more handed over meanwhile. Most likely the successor was not running: a slow owner waited only 4 s for it |

Now a spare that sends a hop gives its own part to the other two runners too. An owner holds such rows until its shard can take them, as a spare always did. The pace of epochs and the admission of writes go by whichever runner has finished most.
In `LatenessTest`, a client on an owner whose workers never keep up waits 110 ms at most, about as with no fault.

The next 120 real nodes had this and the two rules below, with several other changes. Their p99 was 773 ms through a starved machine, a freeze, a kill and changes of views.

## Which nodes are marked slow

Only owners are marked. A marked node stays a guest, so it keeps its clients and its catalog, but it runs no spare. No witness moves for a mark or for a change of owners. One slow owner costs three or four rosters.

| rule for an owner | verdict |
|---|---|
| Versions blame its pauses for 30% of the time | The old rule |
| The same for all its steps, unless most shards are short of CPU | **Wrong.** One real machine had 83% of the tails, and each of its owners 3 to 7% of the blame. Two sound machines were marked while the views were made |
| Its machine is over 78% busy, or its event loop late for 15% of the time, and a spare is better off | **Worse.** On busier hosts it made 75 hand-overs and 175 rosters. Some fell into a replay, and after a kill no version finished for over 50 s |
| The same at 82% for 20 s, or 25% late, after 20 s with no roster | It held on 120 nodes. On 800 it marked 38 owners in one roster, while no version moved at all |
| **For 8 s a spare is half a second ahead, or has to close a sixth of its epochs** | Built. It reads no meter, so a shortage that all share marks nobody |

The spare measures the gap, and tells the owner. An owner on a slow link or a full event loop gets the spare's word as late as its rows, and would find that it is level.

One member in 16 may be marked at a time. **Marks of a minute made that budget dangerous.** Two starved machines of eight used it up in the simulator. The next owner fell 20 s behind, no checkpoint was completed, and all writes were refused.
So a mark now ends 10 s after the move, and the budget is a rate.

## When spares rest

| rule | verdict |
|---|---|
| Its machine is over 75% busy | **Wrong.** The epochs hold the median machine at about that load. On 120 real nodes 32 to 58 of 80 spares rested, often both of a shard, and a kill then cost 10 s |
| Never | The median machine was 71% busy, and starved ones never caught up |
| Over 85%, or 94% for a shard's last spare | On 800 nodes, 219 spares began to rest within 10 s |
| Over 85%, and the other spare is ahead | It held on 120 nodes. On 800, the worst machines were 75 to 80% busy, since their network was the limit, and their spares ran on |
| **The other spare stays 0.3 s ahead. Over 85% only halves the wait** | Built |

## Late closes

On 800 real nodes the last close took 382 ms, where 90% took 43. Five machines had most of the tails, and their links queued for hundreds of milliseconds. [Takeover](takeover.md) did not hide that, for two reasons.
A spare's patience followed its own owner's delays, so it grew to match them. And an owner said that it was busy whenever others waited for it, also if it only lacked their messages.

These are other nodes' waits in the simulator, on 32 nodes, as the median and the p99 in ms. Each figure is the worst stretch of 8 or 10 s in one run. With no fault they are 150 and 220.

| one machine of eight | patience of 1.5 times the usual delay | at most as long as a takeover, times 1.5 | **at most 3 times** |
|---|---|---|---|
| its link stalls for 0.1 to 0.6 s, every 2 s, two seeds | 157, 872; 157, 724 | | **166, 310; 157, 289** |
| the same every 0.7 s, until its owners hand over | 159, 644 | | **157, 356** |
| it is stopped for 120 ms of each 200 | 201, 349 | | **160, 301** |
| its link adds 15 ms | 169, 272 | 193, 327 | **168, 276** |
| 60% is stolen | 166, 419 | 158, 287 | **166, 345** |

The two right columns also have the new rules for `Busy` and for hand-overs, which were not timed by themselves.
A takeover costs a take-back too, so the middle rule lost where the owner was only a little late. Such an owner still costs every epoch its delay: 45 ms on one real machine with slow cores.

| also argued | why not |
|---|---|
| The stand-in keeps the log until the owner has kept up for a while | The owner's own writes, all commits and its guests' fresh reads need its lead. They would wait for seconds, and a hand-over serves them too |
| Compare with the other shards' delays, through the barrier | It would find the owner that is always a little late. But there is no sharp line among 100 machines, and each move leaves a cold spare |

On real processes, `stalls.py` had its 19 nodes, phases of 10 s, and seeds 6201 to 6203, with right answers. A bystander's quiet p99 was 189 to 191 ms.
It was 183 to 247 ms with a slow, paused, killed or frozen node, so at most 1.31 times that. Its acknowledgments reached 1.55 times their quiet p99 in one phase, with a slow follower.

**The next 800 real nodes still fell behind,** with their networks slow everywhere. About 110 owners asked to hand over while the views were made, and 35 more in the next three minutes. Only three nodes asked twice.
So takeovers now count against an owner only while spares lead at most a twelfth of the logs. That bound is argued: no simulation has shown the storm, and no real run had the bound when this was written.

## A node that trails for good

With 85% of a machine stolen, its simulated event loops fell ever further behind. Results did not wait, but a checkpoint needs all three replicas, so after 20 s all writes were refused.
Pongs now carry the open epoch. A node that stays 6 to 11 s behind its peers has itself voted out for two minutes, which also replaces a keeper that lags for good. With 90% stolen, nothing was then refused.
Nodes trail in an overload too, so this acts only while the unhealthy nodes are on one machine in 32. Completing a checkpoint on two replicas was not tried: the log would have to be kept for the third.

## What an epoch's CPU goes to

Five nodes of that second run were profiled in their first minutes of load, with TLS.

| threads | share |
|---|---|
| worker | 26% |
| compilers | 24% |
| event loop | 23% |
| helpers, packers and mergers | 10% |
| clients | 5% |

The event loop's profile is flat: `epoll` has 12% of it, `recv` 8, `send` 6 and TLS about 8. Netty's search for leaked buffers had 2%, and is now off.

The compilers are the largest part that is no real work, and **we found no way to cut it.** A second run had 30 nodes on 16 cores, at 4,500 events/s a shard, with four turns of 6 s for each priority.
The first turns, in which code was still cold, are left out of the first table. The thresholds differed between nodes, and are compared on the spares.

| priority | result p50, ms |
|---|---|
| as it was, with spares' workers on a time slice of 24 ms | 186, 187, 178 |
| spares' workers on the owners' 4 ms | 188, 179, 185 |
| compilers as nice as workers, with the long slice | 192, 181, 177 |
| compilers as nice as merges | 186, 191, 196 |

So the spares' longer slice was taken out again. An earlier try had given each node a session of its own, which Linux schedules as a group, so its priorities could not have mattered.

| thresholds of the optimising compiler | its CPU, ms a second: first turn, last | all other threads, last turn |
|---|---|---|
| the JDK's | 201, 20 | 238 |
| 5 times as high | 99, 22 | 268 |
| 20 times | 65, 19 | 305 |

Higher thresholds only put the cost off. The compiler fell under 0.05 cores after about a minute at the full rate, so a short run mostly measures it.

| also tried or argued | outcome |
|---|---|
| Send each hop to the owners first, and then to the spares | 181 and 171 ms, against 188 and 171. No gain |
| Spares send at once, and not 12 ms after a late owner | Results came 5 to 12 ms sooner, and a spare's event loop took 40% more |
| Two hops for 266 shards, in place of three | Argued. Five rounds would save about 27 ms. But 93 links in place of 51 need epochs that are a third longer for the same CPU, which costs about 18 |

A result still takes five rounds in a row.
