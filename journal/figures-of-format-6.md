# Figures up to format 6

These stood in the manual until the redesigns of format 7, and are kept as they were written. "The earlier release" is `5bce8da`.
[Failovers](failovers-of-format-6.md) and [single features](figures-of-single-features.md) have entries of their own, and [the manual](../docs/performance.md) has today's figures.

What five nodes with 20 cores between them sustain on the Tollgate workload, at full scale: 10 million cards,
as many devices, and 5 million payments of history. Each row is one run on a fresh cluster, and its checked answers were right, also where
the rate was not sustained. **The rates are those tried, and not maxima.**

## Machines and method

Each node had a virtual machine with 4 AMD EPYC cores, 16 GiB and JDK 25, and the generator had one with 8 cores. All links had TLS, and went through
tunnels that took over half a core of each machine. There were seven such sets, A to G. One machine's cores could be twice as slow as another's, and their speed
changed over the hours, so small differences between rows mean little.

Settings are the defaults, but for `-XX:+AlwaysPreTouch` in all rows that do not say otherwise: on these machines the first touch of a gigabyte costs up to 5 CPU-seconds. Nodes had no code cache.

```sh
python3 bench/tollgate/make_queries.py --seed 90417 > full.sql
./dunlin found --dir DIR   # on one
DUNLIN_JAVA_OPTIONS=-XX:+AlwaysPreTouch ./dunlin node --dir DIR --listen 0.0.0.0:6432 --advertise HOST:6432 --join NODES --credentials C   # on each of five
./dunlin bench --connect NODES --queries full.sql --rate 440000 --ramp 30s --warm-up 30s --seed 9406
```

Runs with a seed of 9000 or more have those queries, which the engine was not tuned to. The others have the queries of seed 4711, which it was tuned to.
Ramps took 10 to 30 s, and warm-ups 15 to 50 s. The load is an open loop, and every wait counts from an input's planned time. A rate is sustained if, for 120 s after the warm-up, nothing
is refused, p99 freshness is within 2 s, and the lag grows by at most 200 ms. The benchmark has the details. Times are in ms.

| column | meaning |
|---|---|
| revision | Freshness in the views with a subscriber, which are 400 of the 3,000. The others take their input in batches, and that work is in the CPU time |
| CPU | That of the nodes for each event, without the tunnels |
| disk | The growth of all five folders for each event. It varies by a fifth with the merges that are under way at the end |
| links | What the five machines sent for each event, less what the generator received |

## Latency against load

| events/s | set, seed, commit | revision p50, p99, p99.9 | acknowledgment p99 | CPU (µs) | disk (B) | links (B) | verdict |
|---|---|---|---|---|---|---|---|
| 240,000 | B, 9404, `4330054a` | 217, 527, 644 | 125 | 47 | 391 | 453 | sustained, with `--probe` |
| 280,000 | B, 9402, `4330054a` | 185, 587, 877 | 118 | 38 | 332 | 448 | sustained |
| 320,000 | B, 9411, `b68216ba` | 237, 623, 908 | 132 | 37 | 383 | 442 | sustained, with **default settings** |
| 400,000 | A, 305, `8f75d731` | 195, 569, 762 | 123 | 28 | 353 | 449 | sustained, with a profiler on for part of it |
| 400,000 | B, 9401, `4330054a` | 767, 4,648, 7,652 | 5,120 | 31 | 392 | 415 | with **default settings**. It fell 10 s behind after 52 s, with 15% refused |
| **440,000** | A, 9406, `4330054a` | 439, **1,446**, 1,939 | 429 | 28 | 295 | 424 | sustained |
| 480,000 | B, 319, `02412be5` | 742, 4,532, 8,296 | 5,304 | 25 | 342 | 418 | fell 10 s behind after 78 s, with 13% refused |

An epoch has a fixed cost on each shard, so an event costs less at a higher rate. The run at 440,000 was near its limit: its p99 rose from minute to minute.
At 10,000 events/s the five nodes kept 3.7 cores busy, with a p99 of 118 ms (A, 9418, `b68216ba`, over 60 s).

In the first row, a one-row `INSERT` took 24 ms at p50 and 115 at p99. A lookup took 13 and 129 ms in a table, and 12 and 113 ms in a view.

## Other queries and loads

| workload | options | events/s | set, seed, commit | revision p50, p99 | CPU (µs) | verdict |
|---|---|---|---|---|---|---|
| one query | `--set core --count 1` | 1,200,000 | E, 9415, `b68216ba` | 125, 242 | 6.3 | sustained |
| three queries | `--set core` | 1,000,000 | E, 9413, `b68216ba` | 158, 391 | 8.5 | sustained |
| 300 queries | `--count 300` | 700,000 | E, 9414, `b68216ba` | 365, 1,023 | 15 | sustained |
| 3,000, all subscribed | `--subscribe-all` | 200,000 | A, 9420, `b68216ba` | 360, 813 | 60 | sustained |
| | | 260,000 | A, 9407, `4330054a` | 708, 2,456 | 47 | not sustained: 24% refused |
| 3,000 bespoke queries | `make_bespoke.py --seed 90418` | 250,000 | A, 9419, `b68216ba` | 225, 590 | 48 | sustained |
| | `make_bespoke.py --seed 4712` | 280,000 | D, 321, `02412be5` | 489, 1,326 | 41 | not sustained: 0.2% refused |
| a hot merchant, under three queries | `--set core --scenario hot-root` | 800,000 | A, 9417, `b68216ba` | 152, 393 | 9.6 | sustained. The busiest node used 1.22 times the median CPU |
| a hot merchant, under `hot.sql` | `--scenario hot-root --batch 20ms` | 700,000 | E, 9412, `b68216ba` | 563, 1,969 | 15 | not sustained: 8% refused. The busiest node used 1.18 times the median CPU |

Under one query this version is slower than the earlier release. At 800,000 events/s for 40 s on set D, `e576fab7` took 7.0 µs with a p99 of 156 ms, and `5bce8da` 6.1 µs with 90 ms.

## Against the baseline

The [baseline](baseline.md) and a commit of this version ran in turns, three times each, on one quiet machine with 32 AMD EPYC cores. All settings were the defaults, there was no TLS,
and nodes were not pinned. Every run was sustained, with right answers.

```sh
python3 bench/tollgate/make_queries.py --seed 9021 > full.sql
./dunlin bench --queries full.sql --rate 180000 --seed 9022 --nodes 5 --cores-per-node 4 --warm-up 30s --for 60s
```

| commit | revision p50 | revision p99 | events for each CPU-second |
|---|---|---|---|
| `2d14ecd`, the baseline | 280, 108, 104 | 658, 271, 289 | 15,643, 14,178, 14,155 |
| `0c2fa498` | 99, 98, 100 | 171, 166, 174 | 22,098, 23,227, 22,879 |

The earlier release was compared in the same way at 300,000 events/s, with queries of seed 9031 and `--seed 9032 --ramp 12s --warm-up 20s`.

| commit | revision p50 | revision p99 | events for each CPU-second |
|---|---|---|---|
| `5bce8da`, the earlier release | 158, 123, 132 | 430, 254, 287 | 15,274, 16,442, 16,946 |
| `3215bb84` | 114, 116, 113 | 205, 226, 199 | 26,711, 28,230, 27,518 |

## Backup and restore

Five nodes of 6 cores and 14 GB, the generator and the command shared one machine with 32 AMD EPYC cores, at `a3c274d2`. The place was a folder on the same disk. The cluster had 50 million payments,
a million cards and as many devices, and took 200,000 events/s under the 3,000 queries. Times include the command's start.

```sh
bench/backup/measure.py --cards 1000000 --seconds 80 --quiet 14 --seed 9101
```

| seed | 9101 | 9102 | 9103 |
|---|---|---|---|
| backups of 60 to 67 million rows under that load, million rows/s | 2.8, 3.5 | 3.6, 3.5 | 2.3 |
| live p99 between backups, ms | 185 | 538 | 338 |
| live p99 during backups, ms | 202 | 211 | **776** |
| backup of 72 million rows (1.8 GB) at rest, million rows/s | 4.8 | 4.9 | 4.8 |
| restore of those rows, with the check of the files, million rows/s | 4.5 | 3.9 | 4.2 |

The live p99 is from when a write was due until the last subscriber had it. It was within 1.5 times its usual in two runs, and 2.3 times in the third.
**The restore's figure is for the tables alone.** Its 3,000 views were all still building 233 s later, when the one run that waited was stopped. S3 was not timed.

## Long runs

Under the full set with a retention of 5 minutes, so that as many payments expire as arrive. Nodes keep remembered writes and changes for 5 minutes too.

```sh
./dunlin bench --connect NODES --queries full.sql --rate 150000 --history 0 --retention 5m --for 1800s --ramp 20s --warm-up 20s --p99 20s --seed 317
```

| events/s | set, seed, commit | result |
|---|---|---|
| 150,000 | A, 317, `ff5dad37` | It held for 30 minutes, with right answers and nothing refused. Revision p50 was 137 ms, and p99 819 ms |
| 200,000 | E, 9329, `66ef775b` | It held for ten minutes, and then fell up to 22 s behind and refused writes. The cause is not known. Stopped, and not checked. It had another file of queries |
| 240,000 | G, 318, `02412be5` | It fell behind about 100 s after expiry began, when the slower machines ran out of CPU. Stopped, and not checked |

In the first run, p99 was over 1 s in eight minutes. In four it was 1.0 to 1.4 s, probably from top-N views that read a partition again.
In the other four it was 1.4 to 3.6 s, as shards left nodes that were wrongly taken to be slow. That rule has changed since.

Expiry raised the CPU time for an event from about 40 µs to between 60 and 80, and its bytes on links from 480 to about 820.
From the seventh minute the five folders held 29 to 37 GB, and the five heaps 30 to 41 GB. Neither grew.

One node was killed during expiry, at 120,000 events/s with a retention of 2 minutes (`4330054a`, seed 9405). Acknowledgments waited 0.9 s, and results were fresh after 2.9 s. Nothing was refused, and the answers were right.

### The sixth hour

`hour-six` at 150,000 events/s keeps 27 million payments. These are single runs of `8a6c6b5f` on one machine of 32 cores, with right answers and nothing refused.

```sh
bench/tollgate/make_queries.py --seed 61301 > queries.sql
./dunlin bench --scenario hour-six --queries queries.sql --rate 150000 --nodes 5 --cores-per-node 6 --seed 61302 [--faults kill]
```

| | no faults | five kills |
|---|---|---|
| CPU for an event: second minute, last three | 60 µs, 90 µs | 54 µs, unknown |
| p99: second minute, last three, worst minute | 216, 247, 275 ms | 186, 851, 1,014 ms |
| latest result once full | 482 ms | 1,763 ms |
| peak of disk for a kept payment | 831 B | 1,215 B |

One run of `66712336` had `--cores-per-node 4 --memory-per-node 4g --faults kill --repeats 3 --for 150s`, with the seeds 70351 and 70352. Its latest result was 1,019 ms late, and nothing was refused. Each returned node had its shards 10 to 14 s after its start.

**Six hours were not run.** At 1.5 million events/s they are 32 billion payments. The first run kept 45 million, at up to 0.8 kB each, and took 7,500 events/s for each core.
In proportion, six hours need 26 TB and 200 cores, before any cost of a larger cluster or any reserve for faults. Rows that old may have to be read from disk when they expire, which these runs do not show.

## Goals

| goal | measured | |
|---|---|---|
| 3,000 queries: 50,000 events/s for each core, with p99 of 300 ms | 22,000, with 1,446 ms. With default settings, 16,000, with 623 ms | **missed** |
| all subscribed: 25,000 for each core | 10,000 | **missed** |
| bespoke queries: 15,000 for each core | 12,500 | **missed** |
| 300 B of disk for an event | 295 at the highest rate, and 330 to 400 in the other rows | **missed** in all runs but one |
| 600 B on links for an event | 415 to 455 | met |
| a long run at 60% of the sustained rate, with p99 under 1 s in every minute | 150,000 events/s held, which is under 40%, with a worst minute of 3.6 s | **missed** |
| at 60% load, `INSERT` p50 of 5 ms and lookup p99 of 10 ms | 24, and 113 to 129 | **missed** |
| `hot-root` at 1.5 million events/s, with p99 of 300 ms | not measured at that rate, which five machines did not reach | |
| storms leave untouched views within 1.25 times their p99, and the others under 1 s | 1.7 times, and 1.1 s | **missed** |
| state of ten times the memory, at half the sustained rate | At nearly four times the memory, a fifth of the sustained rate did not quite hold | **missed** |
| 30 times Flink under 300 queries, 3 times Flink with Kafka under one or three, and ahead on Nexmark | 12.6 times, 1.0 and 1.4 times, and behind on each | **missed** |
| three nodes of 9 cores reach 85% of the rate for each core of smaller ones | not measured | |

## Beside Flink and Kafka

The figures are events for each CPU-second. Each row is one run on a virtual machine with 8 AMD EPYC cores, 32 GiB and JDK 25, and all answers were right.

### Tollgate

At commit `66ef775b`, with 500,000 cards. The first two rows are from one machine, and the third from another.

| queries | events/s | Flink | Kafka | together | Dunlin | Dunlin to both | to Flink alone | revision p99 (ms): Flink, Dunlin |
|---|---|---|---|---|---|---|---|---|
| `spend_per_minute` | 300,000 | 173,000 | 373,000 | 118,000 | 123,000 | **1.04** | 0.71 | 1,788, 55 |
| core set | 100,000 | 44,900 | 163,000 | 35,200 | 48,800 | **1.39** | 1.09 | 2,420, 51 |
| 300 | Flink 8,000, Dunlin 100,000 | 2,830 | 14,700 | 2,380 | 35,700 | 15.0 | **12.6** | not measured, 134 |

```sh
./dunlin peers core --count 1 --rate 300000 --seconds 60 --heap-gib 18 --seed 9112
./dunlin peers core --rate 100000 --seconds 60 --heap-gib 18 --seed 9112
./dunlin peers full --count 300 --rate 8000 --dunlin-rate 100000 --warm-up-seconds 90 --seconds 60 --heap-gib 18 --seed 9112
```

Flink was not run with 3,000 queries.

### Nexmark

At commit `66ef775b`, on one machine.

| query | Flink | Kafka | together | Dunlin | Dunlin to both |
|---|---|---|---|---|---|
| q0, every bid | 1,894,000 | 300,000 | 259,000 | 61,000 | 0.24 |
| q1, projection | 1,817,000 | 528,000 | 409,000 | 66,000 | 0.16 |
| q2, filter | 2,273,000 | 515,000 | 420,000 | 115,000 | 0.27 |
| q3, join | 1,924,000 | 484,000 | 387,000 | 112,000 | 0.29 |
| q4, join and two aggregates | 221,000 | 493,000 | 153,000 | 110,000 | 0.72 |
| q5, top of sliding windows | 353,000 | 308,000 | 165,000 | 99,000 | 0.60 |
| q6, join, top 10 and average | 200,000 | 427,000 | 136,000 | 71,000 | 0.52 |
| q7, highest bid of a window | 312,000 | 435,000 | 182,000 | 97,000 | 0.53 |
| q8, join of windows | 1,351,000 | 461,000 | 344,000 | 100,000 | 0.29 |

```sh
./dunlin peers nexmark --rate 200000 --warm-up-seconds 40 --seconds 20 --heap-gib 18
```

Dunlin costs more on every query of Nexmark, mostly because it stores every event. On another machine at `b68216ba`, q4 and q6 alone gave ratios of 0.59 and 0.50.
