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

An owner that is behind still stretches its epochs, but five times later while a spare is ahead of it. And a node closes at once when it hears that another has, where it used to wait for half of the least length.
Neither of those two was timed by itself.

On real machines the median one was at that limit, and epochs settled at 207 and 216 ms. So there the CPU sets the length, and not the least length.

## Which nodes are marked slow

Only owners are marked. A marked node stays a guest, so it keeps its clients and its catalog, but it runs no spare. No witness moves for a mark or for a change of owners.
In the simulator one slow owner costs three rosters. The next real run had 20 rosters before its first node stopped, against 49. An event loop that plans views may stand still for 35 s, and not 5.

| rule for an owner | verdict |
|---|---|
| Versions blame its pauses for 30% of the time | The old rule |
| The same for all its steps, unless most shards are short of CPU | Built first, and **wrong**. In the next real run one machine had 83% of the tails, and each of its owners 3 to 7% of the blame. Two sound machines were marked while the views were made |
| Its machine is over 78% busy, or its event loop late for 15% of the time, and a spare that keeps up is better off | Built next, and **worse**. On busier hosts it made 75 hand-overs and 175 rosters. Some fell into a replay, and after a kill no version finished for over 50 s |
| **The same at 82% for 20 s, or 25% late, and only after 20 s with no roster** | Built. It has not run on real machines |

We had taken the 78% from one run, in which the two machines with 94% of the tails were 82 and 85% busy, and the others 52 to 76%. In the next, most machines passed it at some time.
The quota did not help: requests waited behind it, and each mark that ended admitted another, whatever had become of its spare. So a request is now withdrawn after 5 s, one member in 16 may be marked, and a mark lasts five minutes.

## When spares rest

**We first made them rest sooner, and that was the wrong way.** The limit was 75% with stolen time, and they returned under 65%. But the epochs hold the median machine at just that load.
On 120 real nodes, 32 to 58 of the 80 spares were resting at any time, often both of a shard. Takeover had landed meanwhile, and needs a running spare: a kill then cost 10 s.

Now the first spare of a shard rests over 85%, and the last only over 94%. One that is ahead of its owner never rests for its machine's load. Builds take one step a second while most shards are short of CPU.

A second real run, with spares that never rested, had a median machine that was 71% busy, and was no quicker. These rules have not been timed against either run.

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
