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
