# What the fixes of correctness cost the main job

`89464723` against `eb251f40`, in turns, on one machine of 32 AMD EPYC cores that ran nothing else. Five nodes had 20 cores, with default settings.
The seed was new. All six runs sustained the rate with no refusal, and their checked answers were right.

```sh
./dunlin bench --set full --rate 180000 --ramp 10s --warm-up 15s --for 45s --seed 7301 --probe
```

| | `89464723` | `eb251f40` |
|---|---|---|
| revision to result, p99 in ms | 167, 173, 164 | 218, 165, 165 |
| acknowledgment, p99 in ms | 55, 65, 52 | 82, 57, 56 |
| a single `INSERT`, p50 in ms | 4.3, 4.5, 3.8 | 4.5, 4.3, 4.5 |
| events for each CPU-second | 21,778, 21,902, 24,651 | 22,020, 21,309, 20,892 |
| heap in use at the end, in GiB | 22, 27, 30 | 40, 39, 38 |

The median of events for each CPU-second fell by 3%, which is less than the old build's own runs differ. The heap in use is higher in each run. That is
one look at the end, with garbage in it.

A small run shows no leak. Three nodes of 1 GB had the first 300 views, 20,000 cards and 3,000 events/s for 75 s, on a busy machine, once with each build. A class histogram every 20 s or so gave the live heap.
From its first sample under load to its peak, a node's went from 36-42 to 64-66 MB at `89464723`, and from 39-51 to 63-70 MB at `3b4791fe`. The reports gave 337 and 392 MiB in use for all three, so about half of that figure is garbage.
The full size has not been measured that way.

`eb251f40` has the commits that a barrier decides, the bounds on passes, the weighing of writes and the asking for room. Later fixes are not in it. The runs are
shorter than the 120 s of a recorded figure, and have no transaction, no user but the administrator and no fault. Those have costs of their own: see `bugs/`.
