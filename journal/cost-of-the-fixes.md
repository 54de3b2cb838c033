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

`eb251f40` has the commits that a barrier decides, the bounds on passes, the weighing of writes and the asking for room. Later fixes are not in it.

## With large writes in stages

The same, against `c56d0f27`, with the seed 8417. Again all six runs sustained the rate with no refusal, and their answers were right.

| | `89464723` | `c56d0f27` |
|---|---|---|
| revision to result, p99 in ms | 179, 182, 181 | 238, 187, 187 |
| the same, p99.9 | 200, 214, 210 | 313, 273, 240 |
| acknowledgment, p99 in ms | 71, 64, 73 | 95, 71, 74 |
| a single `INSERT`, p50 in ms | 5.5, 5.0, 5.5 | 7.0, 5.5, 5.3 |
| events for each CPU-second | 19,579, 19,712, 19,043 | 16,875, 18,232, 18,869 |
| heap in use at the end, in GiB | 19, 26, 26 | 40, 43, 47 |

The median of events for each CPU-second fell by 7%, and each run is below each of the old build's. The longest waits grew too.

All these runs are shorter than the 120 s of a recorded figure, and have no transaction, no user but the administrator and no fault. Those have costs of their own: see `bugs/`.

## Five kills in a row

The same machine, against `16ed4831`. The host was busy, and the nodes waited for its cores for 73 to 2,879 s in a run. The rate that this cluster sustains was not searched for. It is over 180,000.

```sh
./dunlin bench --set full --scenario faults --faults kill --repeats 5 --cards 1000000 --history 1000000 --rate 150000 --ramp 10s --warm-up 15s --seed 9533
```

A limit of 450 s that was set around the command cut three of the six runs short, so their answers were not checked: two of `89464723` and one of `16ed4831`. Each had a lag under 0.2 s by then, and one of `89464723` had 606 refusals.
The other three had right answers, and no refusal.

| worst of five kills, in ms | `89464723` | `16ed4831` |
|---|---|---|
| acknowledged | 664 | 454, 449 |
| fresh | 3,075 | 0, 2,921 |
| p99 | 2,600 | 1,180, 2,501 |

## A hot root and storms

The same machine, against `5380c0f8`, which also holds each acknowledgment back in a minority. All twelve runs sustained the rate with no refusal, and their answers were right.

```sh
./dunlin bench --set full --scenario hot-root --rate 120000 --cards 1000000 --history 1000000 --ramp 10s --warm-up 10s --for 35s --seed 6151    # and storm
```

| | `89464723` | `5380c0f8` |
|---|---|---|
| `hot-root`: revision to result, p99 in ms | 218, 150, 164 | 164, 156, 155 |
| acknowledgment, p99 in ms | 104, 46, 57 | 55, 49, 51 |
| events for each CPU-second | 16,369, 19,604, 17,532 | 17,100, 18,509, 18,305 |
| `storm`: revision to result, p99 in ms | 155, 158, 162 | 155, 161, 160 |
| acknowledgment, p99 in ms | 52, 51, 48 | 51, 53, 51 |
| events for each CPU-second | 19,736, 18,745, 18,415 | 18,060, 16,562, 17,836 |

Under storms the median of events for each CPU-second fell by 5%, and each run is below each of the old build's. The other figures differ by less than the runs do. A run this short has no great storm.

## Near the limit

The same kind of machine, against `758e67ce`. Its host was busy: the cores waited for it for 211, 346 and 865 s in the runs of `89464723`, and for 746, 1,194 and 1,026 s in the others, so the waits do not compare well.
No run had a refusal, and all answers were right.

```sh
./dunlin bench --set full --rate 320000 --cards 1000000 --history 1000000 --ramp 15s --warm-up 10s --for 35s --seed 4271
```

| | `89464723` | `758e67ce` |
|---|---|---|
| sustained | yes, yes, no: the lag grew by 321 ms | yes, yes, yes |
| revision to result, p99 in ms | 797, 226, 975 | 1,346, 1,247, 582 |
| acknowledgment, p99 in ms | 340, 86, 440 | 618, 510, 262 |
| events for each CPU-second | 24,324, 29,534, 26,531 | 25,732, 26,034, 26,638 |

The median of events for each CPU-second fell by 2%, which is less than the old build's runs differ.
