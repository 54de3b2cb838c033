# Measuring the state tree on separate machines

These runs came before [the current figures](../docs/performance.md), and have their method. Their sets of machines had the same letters, but were others. All have the 3,000 queries. Each is one run, and its answers
were checked and right unless it says that it was stopped. [Who merges](who-merges.md) has the runs on that question.

## The machines misled us twice

The first runs fell behind at 200,000 events/s, where the earlier release had once held 300,000, and we called the new code slower. Then that release failed too, saving 153,000 a second.
Touching 300 MB of new memory took a process 1.1 to 1.6 CPU-seconds, against 0.2 for memory that the host had backed lately. With `-XX:+AlwaysPreTouch` the release held 200,000, so every later run has that option.
A fixed loop also took from 0.20 to 0.63 s on different machines under load. So the earlier release must be run on the same machines and day before anything is compared with it.

The second time, cuts every 500 ms seemed to halve a failover. Set E was simply faster than set B, which swapping them showed. At 120,000 events/s, in seconds until acknowledged and until fresh:

| commit | set | `--checkpoint-millis` | first fault | second fault, 70 s later |
|---|---|---|---|---|
| `5923ff56` | E | 500 | kill: 0.5, 6.1 | pause: 9.2, 14.6 |
| | B | 2000 | kill: 1.7, 12.2 | pause: 17.2, 21.9 |
| `2933523a` | B | 500 | pause: 1.6, 6.7 | kill: 0.7, 9.4 |
| | E | 2000 | pause: 1.7, 5.7 | kill: 0.6, 8.9 |
| `aec53e6d` | E | 500 | kill: 0.7, 5.6 | pause: 1.7, 11.7 |
| | B | 2000 | kill: 0.7, 10.4 | pause: 4.0, 17.4 |

The middle pair also has another order of faults, so a gain from shorter cuts is neither shown nor ruled out. At 200,000 events/s on set G, 500 ms cost 53 µs an event with a p99 of 547 ms, which is within the spread of the default.

## What the runs found

| commit | run | result | what followed |
|---|---|---|---|
| `78991474` | 400,000/s, no pre-touch | 208,000/s saved, with 11 to 13 of 20 cores busy | |
| | 200,000/s, a million cards, no pre-touch | sustained on set E with p99 817 ms. On set B it fell behind at once, and was stopped | |
| | 200,000/s with a retention, stopped | One node was marked as slow and cleared every 50 s or so. Each move left an heir with cold caches, and results fell 45 s behind | The rule needs a larger and settled excess, and backs off |
| | bespoke, 100,000/s and 60,000/s | 85,000/s saved. Then p99 1,129 ms with 0.4% refused | |
| `8c2fd7a7`, with that rule off | 120,000/s, faults 40 s apart | A process that had just restarted inherited all four lost shards. Acknowledgments waited up to 18 s | Heirs share what is inherited, and admission lets a backlog in |
| | a cold start at 100,000/s | ready in 8 s and fresh in 36, with a third of the CPU in reads of single keys | Caches fill by a scan |
| | 300,000/s, stopped | It kept within about a second for most of 150 s, with some refusals, and then fell 23 s behind | |
| `8c2fd7a7` | 150,000/s with a retention, stopped | 30 s behind once expiry began, with 2.2 of 4 cores busy | Epochs for expiry close at once |
| `2933523a` | 300,000/s | ended in the warm-up, with 251,000/s saved | |
| `5923ff56` | all subscribed, 100,000/s | sustained, with p99 787 ms and 109 µs an event | |

At 300,000 events/s, workers had 60% of the CPU time, merging and copying files 15%, the hub 7%, and the collector 8%. The check for a new key was 12%.

## Not explained

- An overloaded cluster leaves a third of its cores idle or to the tunnels. Every epoch waits for the slowest worker, and that may be all.
- With 90 million payments, no version finished for over 15 s after a pause, while nodes used 1.1 to 2.4 cores. A rolling restart with half as many was 16 s late. How far the safe cut lay behind was not recorded, and is the first thing to look at.
- Bytes on links grow with the data, from about 730 an event at 10 million payments to over 1,100 at 30 million, since merged files are copied.

## Where the redesign first stood

The queries had seed 4711, and the bespoke ones 4712.

| events/s | set, seed, commit | revision p50, p99, p99.9 | acknowledgment p99 | CPU (µs) | disk (B) | links (B) | verdict |
|---|---|---|---|---|---|---|---|
| 150,000 | F, 238, `7153dd27` | 149, 341, 496 | 112 | 66 | 594 | 903 | sustained, with `--probe` |
| 200,000 | A, 212, `aec53e6d` | 195, 450, 556 | 114 | 54 | 602 | 866 | sustained |
| 200,000 | F, 212, `aec53e6d` | 215, 669, 822 | 161 | 57 | 696 | 830 | sustained |
| **250,000** | A, 231, `c9bc3e8d` | 273, **756**, 932 | 164 | 47 | 507 | 808 | sustained |
| 300,000 | G, 232, `c9bc3e8d` | 734, 7,736, 10,656 | 8,376 | 44 | 496 | 676 | fell 10 s behind after 54 s, with 14% refused |
| 200,000, the earlier release | F, 212, `5bce8da` | 242, 791, 1,280 | 254 | 60 | 640 | 696 | sustained |

An epoch has a fixed cost on each shard, so an event costs less at a higher rate. On the same machines and day, this version is only a little faster than the earlier release. On other machines, that release
[sustained 300,000 events/s](figures-before-the-state-tree.md#latency-against-load) with a p99 of 439 ms.

In the first row, a one-row `INSERT` took 17 ms at p50 and 114 at p99. A lookup took 9 and 70 ms in a table, and 10 and 49 ms in a view.

### Other queries and loads

| workload | options | events/s | set, seed, commit | revision p50, p99 | CPU (µs) | verdict |
|---|---|---|---|---|---|---|
| one query | `--set core --count 1` | 800,000 | A, 241, `cf05320f` | 114, 332 | 10 | sustained |
| three queries | `--set core` | 600,000 | F, 240, `cf05320f` | 156, 724 | 15 | sustained |
| 300 queries | `--count 300` | 450,000 | A, 239, `7153dd27` | 167, 419 | 22 | sustained |
| 3,000, all subscribed | `--subscribe-all` | 150,000 | D, 242, `cf05320f` | 377, 1,124 | 76 | sustained |
| 3,000 bespoke queries | `make_bespoke.py --seed 4712` | 50,000 | F, 233, `c9bc3e8d` | 273, 778 | 257 | sustained, with 1.6 kB of disk an event |
| a hot merchant, under `hot.sql` | `--scenario hot-root` | 400,000 | B, 243, `cf05320f` | 181, 774 | 23 | sustained. The busiest node used 1.12 times the median CPU |
| storms | `--scenario storm` | 150,000 | G, 220, `9fe0da82` | 275, 4,856 | 65 | not sustained. A node was marked as slow, and its shards moved |
| nodes of 2 GiB, page cache included | `--for 300s`, and `-Xmx1200m` | 50,000 | D, 234, `c9bc3e8d` | 121, 221 | 162 | sustained. Its files reached only 2.6 GB a node |

With few queries this version is slower than the earlier release, which on other machines took 4.6 µs and a p99 of 71 ms under one, and 10 µs and 212 ms under three.

## What the later runs found

These ran on the machines of the current figures, with the queries of seed 4711.

| commit | run | result |
|---|---|---|
| `08332dc8`, then `d879f7d3` | 250,000/s for 80 s on set A, with a profiler | p99 1,098 and 244 ms, 42 and 36 µs, 515 and 430 B of disk, 930 and 487 B on links |
| `d7c1ce50` | 400,000/s | 351,000/s saved, at 39 µs. A bound on `count(DISTINCT)` went by rows, so a threshold released all that it held |
| `26e03eaa`, then `497604c0` | bespoke for 60 s, at 150,000/s and 260,000/s | both sustained, at 63 and 47 µs |
| `efe3ef2c` | 260,000/s for 60 s on set E: default options, full inlining, a pause goal of 10 ms, ZGC | p99 434, 293, 280 and 449 ms, at 35, 35, 37 and 43 µs. One run each, so only the cost of ZGC is clear |

The rule for slow nodes marked a healthy node in most of the long or hard runs, on machines that were only somewhat slower than the rest. Its shards then overloaded the other four. No run on one machine had shown that.

Two faults that looked like the engine's were the measurer's. A JVM crashed in the moment that a profiler attached to it. And an old data folder was put back without a sync, so that a later loss of power emptied its `identity` file.

## Beside Flink, before the redesign

### Tollgate

At commit `1a378cd4`, with 500,000 cards. All rows are from one machine.

| queries | events/s | Flink | Kafka | together | Dunlin | Dunlin to both | to Flink alone | revision p99 (ms): Flink, Dunlin |
|---|---|---|---|---|---|---|---|---|
| `spend_per_minute` | 300,000 | 250,000 | 551,000 | 172,000 | 210,000 | **1.22** | 0.84 | 1,615, 75 |
| core set | 100,000 | 69,100 | 268,000 | 55,000 | 64,400 | **1.17** | 0.93 | 1,901, 44 |
| 300 | Flink 8,000, Dunlin 100,000 | 5,300 | 30,800 | 4,520 | 47,600 | 10.5 | **9.0** | not measured, 53 |

```sh
./dunlin peers core --count 1 --rate 300000 --seconds 60 --heap-gib 18 --seed 112
./dunlin peers core --rate 100000 --seconds 60 --heap-gib 18 --seed 112
./dunlin peers full --count 300 --rate 8000 --dunlin-rate 100000 --warm-up-seconds 90 --seconds 60 --heap-gib 18 --seed 112
```

Flink was not run with 3,000 queries. [Performance](figures-of-format-6.md#goals) sets these ratios beside the goals.

### Nexmark

At commit `47440d9`, before much of the work on the cost of an event. That commit also sent larger messages to clients unbuffered, which `dbd7374` fixed.

| query | Flink | Kafka | together | Dunlin | Dunlin to both |
|---|---|---|---|---|---|
| q0, every bid | 1,835,000 | 297,000 | 255,000 | 49,000 | 0.19 |
| q1, projection | 1,620,000 | 336,000 | 278,000 | 64,000 | 0.23 |
| q2, filter | 2,325,000 | 702,000 | 539,000 | 112,000 | 0.21 |
| q3, join | 2,685,000 | 613,000 | 499,000 | 95,000 | 0.19 |
| q4, join and two aggregates | 413,000 | 702,000 | 260,000 | 74,000 | 0.29 |
| q5, top of sliding windows | 534,000 | 500,000 | 258,000 | 101,000 | 0.39 |
| q6, join, top 10 and average | 266,000 | 461,000 | 169,000 | 69,000 | 0.41 |
| q7, highest bid of a window | 216,000 | 354,000 | 134,000 | 83,000 | 0.62 |
| q8, join of windows | 1,418,000 | 390,000 | 306,000 | 146,000 | 0.48 |

```sh
./dunlin peers nexmark --rate 200000 --warm-up-seconds 20 --seconds 20 --heap-gib 18
```

Dunlin costs more on every query of Nexmark, mostly because it stores every event. Runs this short count much compiling, on both sides and
most in the first query. For q0 to q6, Dunlin's side was started by itself, on the same machine just after Flink's. q7 and q8 ran on another.
