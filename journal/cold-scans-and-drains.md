# The true size again: cold scans, drains and starts

## The problem

The [last figures](spare-time.md#measured) missed most goals of the true size, and the bound for cold files had never been measured. A new run on seven real machines timed out in its first build.
The main cause was [a move of the planner](bugs/moves-hold-up-builds.md) that a bulk load had left running. It probably ran under all earlier figures of the true size too, but we cannot tell now.

The model here is one shard of 19.8 million payments on three nodes, each pinned to one core of a busy machine, with 3,000 views and 5,625 events/s. Its files fit in memory, its answers are not checked, and each figure is one run.

| the owner's worker, with no task | of its core | p99 of results |
|---|---|---|
| with the moves | 50% | not recorded. Single lags were 100 to 1,050 ms |
| without | 15% | 300 to 360 ms |

## The roofline with cold files

A block has all columns of 256 rows, so a scan must read the whole table: 24.7 B a payment. One thread read the table's 54 runs, 490 MB in all. Before each cold round we dropped those files from the page cache. These are the least CPU milliseconds of three rounds.

| | cached | cold | cold, for 121 million on a third of a core |
|---|---|---|---|
| read and check the bytes, with the system's own reading ahead | 50 | 51 | 0.9 s |
| bound of a filter: also decode one lane, at 1.8 ns a value | 86 | 87 | 1.6 s |
| bound of an aggregate: three lanes | 157 | 158 | 2.9 s |
| the scan of a filter | 370 | 649 | 12 s |
| the scan of an aggregate | 509 | 803 | 15 s |
| the scan of `LIMIT 2`, which read 1.2 MB | 1 | 6 | |

**So the scan takes 5 to 7 times the bound in CPU time, and the goal of twice is missed.** The disk sets another bound: 3 GB take 10 s at 300 MB/s, whatever the CPU does. Only files by column would change that, since a filter's lane is a tenth of the bytes.

The next attempts ran over a state with 363 runs, which is what a shard has before its merges have caught up.

| attempt | CPU ms | |
|---|---|---|
| A stretch takes four blocks of each run, where it took less than one | filter 401 to 378, aggregate 655 to 538 | Kept |
| A build reads slices of 4 million rows, where each million had read an index page of every run again | filter 489 to 401 | Kept |
| Decode two or four numbers from one word | aggregate 538 to 605 | No gain |
| Leave reading ahead to the system, whose large pages cost less than our hints' | cold 761 to 602, but cached 521 to 265 in the same two runs | No gain that the noise would show, and it read 709 MB for 484. A real node has no room for that |

## The tasks

Each cell has the seconds, and the p99 meanwhile in milliseconds. Both columns have no moves.

| | before | with longer stretches, slices and drains | times six, against the goal |
|---|---|---|---|
| no task | 359 | 301 | |
| `whole` | 2.7; 335 | 4.6; 289 | 16 to 27 s, against 30 |
| `filter` | 3.0; 392 | 3.1; 299 | 18 s, against 10 |
| `since` | 4.3; 1,375 | 2.1; 325 | over 2 |
| `aggregate` | 7.3; 482 | 5.4; 441 | 33 s, against 45 |
| `join` | 6.6; 452 | | 40 s, against 60 |
| `twenty` | 20.4; 412 | 14.8; 363 | 90 s, against 120 |
| `beside` | 8.0; 517 | 11.3; 686 | see below |
| `shorten` | over 40; 387 | 38.1; 348 | see below |

Each run's first build met code that was not compiled yet: `since` in the first, and `filter` in the second. The last column holds for this machine only: [real ones](#a-tenth-on-seven-real-machines) were slower. The compiler took 15% of the core throughout, and goes before spare time.

**Dense builds** raised the p99 by 1.2 to 1.5 times here, with no change of their pace, and `aggregate` by 1.7 times in a later run. We had planned smaller steps and a lower priority for the collector's marking, and built neither.

**`beside`.** The costly view's steps ran on the worker, and left the cheap view's reading a tenth of the core at most. With half of their allowance while a scan had gone ahead, it took 6.0 s with a p99 of 379, where `filter` alone took 4.6 in that run.
But `twenty` then took 23.9 s, since its ten filters go ahead too. So the halving now applies only if all rows that the cheap scan wants would fit in one step, which leaves `twenty` out. With that, `beside` took 6.4 s against 3.1 for `filter`, which just misses the goal of twice, and `twenty` 15.8 s.

**The drain.** The core was half idle, and a step came only in every fourth epoch. That epoch has no write, so a step may now take twice a build's allowance, and it shrinks by its excess where it used to halve.
The hour's 2.8 million rows left in 38 s, or about 72,000 a second. Before, they had not left after 40 s, with steps of a third of the size. The true size needs 67,000 to end in five minutes, and has not run with this change.

**`LIMIT 2`** took 157 to 250 ms, of which the scan is 1 to 6. The rest is the wait for the open epoch. With `read_mode = 'latest'` it took 17 to 80 ms, beside a drain.
Closing the epoch early for a reader would let one analyst set the pace of 800 nodes, so the default stays, and misses its 100 ms.

**`now`** took 2.2 s for the 920,000 rows of its index. The true size has six times as many, so it would miss its 2 s. The index must store each row, which took 0.1 µs in the step and about 0.5 in all.
Only totals for each second in place of rows would change that, and that is a rewrite in the planner which we did not make.

## Long epochs

With epochs of 500 ms, and no delay on the links, the p99 with no task was 636 ms.

| `since` | `filter` | `aggregate` | `join` | `shorten` |
|---|---|---|---|---|
| 3.7; 1,967 | 3.1; 654 | 7.0; 908 | 9.5; 1,592 | over 40; 681 |

Builds take about as long, since their steps grow with the epochs. `since` was the run's first build. The drain does not keep its pace: a step comes every 1.5 s and has 130,000 rows at most, and it needs ten steps to get there.

## A cold start

The model was started with its files dropped from the page cache, with no code cache and no load. These are seconds from the roster to the first new version.

| before | with the proof of all files put off for 25 s | with the proof giving way, in smaller reads |
|---|---|---|
| 6.8 | 3.4 | 3.8 |

A node reads all its files before it counts as complete. That paused only for 5 s, and only while the event loop's ticks came in time. Its buffers of 1 MB were also too large for the collector's young regions, which was 80% of its CPU time.
At the true size it reads 8 GB, which would explain the [24 s to open the state](true-size.md#a-cold-start). It now reads at 37 MB/s while the node's shards are late. The owner was complete 3 s after it had caught up.

## A tenth on seven real machines

This is one run of `dd08a8a36`, which has the benchmark's gentle start and none of the other changes. It had two shards of 12 million payments, nodes of one core and 4 GiB, and 11,250 events/s.
**Its answers were not checked,** since a subscriber outlived `--keep-changes` in the cold start. Nothing was refused before that.

| | seconds | p99 meanwhile, in ms |
|---|---|---|
| no task | | 395 |
| `limit`, `recent`, `whole` | 0.43, 1.1, 3.1 | 364, 421, 415 |
| `since`, `filter`, `where`, `now` | 3.0, 3.3, 4.3, 10.5 | 416, 378, 450, 580 |
| `aggregate`, `join` | 6.4, 13.8 | 993, 1,324 |
| `twenty`, `beside` | 39, 26 | 951, 1,373 |
| `shorten` | 56, which is 31,000 rows a second | 531 |
| a cold start under the full load, to the first read | 43 | 115,000 |

**So on real machines dense builds still raise the p99 2.4 to 3.5 times,** and they take 1.5 to 4 times as long for a row as in the model. Ten times these figures would miss the goals of `aggregate`, `join`, `twenty` and `shorten`.

**The cold nodes did not keep up.** They took writes 9 s after the roster, and got 20 s of held writes at once. Operators with empty caches spent over half of the workers' time in lookups.
One owner was marked slow, and its spare then needed 50 s for its first version. Two guests asked to be voted out for being behind. The cluster caught up after 87 s.
The faster opening above does not address this. To admit writes more slowly until the first new version, and to hand no shard over before that, are both untried.
