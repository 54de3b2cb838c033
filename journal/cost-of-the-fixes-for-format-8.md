# What the fixes for format 8 cost

Each commit ran its own benchmark, three times and in turns, on one otherwise idle machine of 32 cores, with no code cache. The 3,000 queries had a new seed. Every run had right answers, and refused nothing.

## `steady`

```sh
python3 bench/tollgate/make_queries.py --seed 11093 > queries.sql
./dunlin bench --queries queries.sql --seed 11094 --scenario steady --rate 100000 --nodes 5 --cores-per-node 6 \
  --cards 1000000 --history 500000 --warm-up 20s --for 25s
```

| commit | p99 from a revision to its result, ms | events for each CPU-second |
|---|---|---|
| 5074c773 | 91, 78, 80 | 11,214, 11,424, 11,829 |
| 75d34e89 | 80, 81, 95 | 11,803, 11,607, 11,712 |

No cost shows. The runs are short and far below the highest rate, and use no connector, migration or transaction.

It ran again near the end of the fixes, with the seeds 21403 and 21404.

| commit | p99, ms | events for each CPU-second | the machine's wait for its host, CPU-seconds |
|---|---|---|---|
| 5074c773 | 170, 77, 82 | 11,101, 11,620, 12,640 | 7, 2, 5 |
| 61ddcbd1 | 72, 235, 147 | 11,994, 10,784, 8,851 | 5, 77, 129 |

By the medians, the p99 rose by four fifths, and an event took 8% more CPU. But the two slow runs waited far longer for the host, and the one that did not is within the release's range or better. So no cost is shown, and a small one is not ruled out.

The last fixes were timed with the seeds 31507 and 31508.

| commit | p99, ms | events for each CPU-second | the machine's wait for its host, CPU-seconds |
|---|---|---|---|
| 5074c773 | 154, 89, 95 | 8,986, 11,509, 11,601 | 29, 1, 4 |
| a74f3446 | 87, 84, 83 | 11,317, 11,212, 11,401 | 1, 2, 24 |

The rise of the p99 did not repeat. By the medians, an event took 2% more CPU.

## `hour-six`, with a kill and query changes

```sh
python3 bench/tollgate/make_queries.py --seed 14101 > queries.sql
./dunlin bench --queries queries.sql --seed 14102 --scenario hour-six --rate 100000 --nodes 5 --cores-per-node 6 \
  --cards 1000000 --retention 30s --for 45s --faults kill --repeats 1 --down-for 5s --change-every 5s
```

| commit | p99, ms | p99 at the kill, ms | CPU for an event in the last 10 s, µs | disk for a payment, B | the machine's wait for its host, CPU-seconds |
|---|---|---|---|---|---|
| 5074c773 | 2,688, 328, 582 | 1,777, 740, 1,101 | 125, 109, 114 | 1,109, 1,232, 1,120 | 411, 9, 166 |
| 115af03f | 828, 1,367, 1,144 | 1,392, 2,064, 1,847 | 120, 144, 137 | 1,152, 1,186, 1,135 | 196, 188, 99 |

The release's first run was not sustained. By the medians, the p99 has doubled, and an event takes a fifth more CPU at the end. The CPU time of whole runs rose by 3%.
The host was busy, and unevenly so, and the ranges overlap. So a cost at a failover and under expiry is likely, but not proven. Its cause has not been looked for.

It ran again near the end of the fixes, with the seeds 21401 and 21402, on a quieter host. All six runs were sustained.

| commit | p99 of the worst 10 s, ms | p99 of the last 30 s, ms | p99 at the kill, ms | CPU of a run, s | disk for a payment, B | the machine's wait for its host, CPU-seconds |
|---|---|---|---|---|---|---|
| 5074c773 | 844, 550, 1,116 | 295, 386, 401 | 1,034, 769, 1,335 | 1,768, 1,585, 1,891 | 1,132, 1,185, 1,149 | 22, 3, 98 |
| f67b97df | 736, 990, 637 | 234, 344, 240 | 916, 1,205, 836 | 1,696, 1,711, 1,635 | 1,133, 1,128, 1,287 | 4, 14, 6 |

The doubling did not repeat: every range overlaps, and the slower runs are those that waited for the host. Between the two quietest runs, the fixes took 7% more CPU.
