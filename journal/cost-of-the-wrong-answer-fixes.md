# What the fixes of wrong answers cost the main job

The 69 commits from the release `8a6c6b5f` to `32794a23` include many fixes of wrong answers, and format 7. Did they slow the main job? These runs show no slowdown.

The two commits ran in turns, three times each, on one machine of 32 AMD EPYC cores that ran nothing else. The benchmark was always that of `32794a23`,
and `JARS` was the folder in `.build/` of the commit under test. Each run had a fresh `DIR`. The seeds were new, and the nodes had default settings.

```sh
python3 bench/tollgate/make_queries.py --seed 77351 > queries.sql
./dunlin bench --node-jars JARS --dir DIR --queries queries.sql --seed 77352 --scenario steady \
  --rate 420000 --nodes 5 --cores-per-node 6 --ramp 12s --warm-up 20s --for 60s
```

All six runs sustained the rate under 3,000 views, with nothing refused. Their checked answers were right: 1.9 to 2.0 million rows a run, compared with DuckDB. Times are in ms.

| run | commit | revision p50 | p99 | p99.9 | max | acknowledgment p99 | events for each CPU-second |
|---|---|---|---|---|---|---|---|
| 1 | `8a6c6b5f` | 130 | 374 | 450 | 601 | 139 | 26,886 |
| 2 | `32794a23` | 129 | 279 | 329 | 478 | 103 | 26,342 |
| 3 | `8a6c6b5f` | 136 | 290 | 337 | 400 | 143 | 28,206 |
| 4 | `32794a23` | 155 | 516 | 702 | 967 | 284 | 29,357 |
| 5 | `8a6c6b5f` | 135 | 293 | 344 | 466 | 132 | 27,475 |
| 6 | `32794a23` | 124 | 275 | 368 | 525 | 110 | 28,883 |
| median | `8a6c6b5f` | 135 | 293 | 344 | 466 | 139 | 27,475 |
| median | `32794a23` | 129 | 279 | 368 | 525 | 110 | 28,883 |

The new median of events for each CPU-second is 5% higher. That is no gain: the new commit's own runs differ by 11%, and they include the lowest figure of the six.
A cost of a few percent would not show either.

The new commit also had the worst waits, in run 4. The cause is not known. The machine waited less for its host's CPUs in that run than in any other (0.8 s, against 1.3 to 3.9 s).
Three runs cannot tell whether such runs have become more frequent.

The runs had no retention, faults or query changes, so they say nothing of the cost of the fixes to those.

## Kills in the sixth hour: a possible regression

These are single runs of `0e681c1e`, on the same kind of machine, and all had right answers. The release's `hour-six` figures are its earlier run with other seeds, so this is no comparison in turns.

| `hour-six`, 150,000 events/s, five kills | `0e681c1e`, seeds 94811 and 94812 | `8a6c6b5f` |
|---|---|---|
| inputs that were refused and sent again | 76% | none |
| p99: second minute, last three | 218, 11,288 ms | 186, 851 ms |
| latest result | 22.1 s | 1.8 s |
| peak of disk for a kept payment | 1,738 B | 1,215 B |

The worst acknowledgment took 21.7 s after a return, and 2.5 s after a kill. The cause is not known.
The first suspect is that [a start now drops its files from the page cache](bugs/restart-trusts-the-page-cache.md), so a returning node reads gigabytes from the disk that all five share.
Others are the changes to expiry, the seeds, and the host: the run waited 128 s for its CPUs, where 5 to 50 is usual.
On that machine a `steady` run with seeds 94813 and 94814 was slow for both: a p99 of 1,406 ms and 53 µs an event for the release, and 966 ms and 40 µs for `0e681c1e`.

One more run, with the same seeds and that drop deleted, refused 0.003% of inputs. Its latest result was 6.9 s late, and its disks peaked at 1,611 B. It waited 193 s for its CPUs. A start now drops only files that may lack a sync.
