# The first redesigns against the release

Did the first redesigns make the main job faster or slower than the release `8a6c6b5f`?
In a short model of the sixth hour, results came twice as soon and the disk peaked at half the size. CPU time no longer grew once payments expired, but it was higher before that. These are single runs.

The commits ran in turns on a virtual machine of 32 AMD EPYC cores and 128 GiB, a fresh one for each section. It ran nothing else, but its host had other tenants.
"Host wait" is how long its CPUs waited for the host's during a run. The benchmark was always that of the newer commit, and `JARS` was the folder in `.build/` of the commit under test.
The seeds were new. Waits for results are those of revisions, in ms.

## Steady load: no difference shown

```sh
python3 bench/tollgate/make_queries.py --seed 61873 > queries.sql
./dunlin bench --node-jars JARS --dir DIR --queries queries.sql --seed 61874 --scenario steady \
  --rate 420000 --nodes 5 --cores-per-node 6 --history 2000000 --ramp 12s --warm-up 15s --for 30s
```

| run | commit | host wait | p50 | p99 | max | refused | events for each CPU-second |
|---|---|---|---|---|---|---|---|
| 1 | `8a6c6b5f` | 516 s | 1,531 | 2,256 | 2,356 | 46% | 12,218 |
| 2 | `05e9287c` | 627 s | 180 | 750 | 1,181 | none | 25,287 |
| 3 | `8a6c6b5f` | 545 s | 452 | 3,666 | 6,060 | 13% | 25,229 |
| 4 | `05e9287c` | 193 s | 160 | 619 | 880 | none | 27,976 |
| 5 | `8a6c6b5f` | 4 s | 119 | 232 | 338 | none | 32,968 |
| 6 | `05e9287c` | 3 s | 117 | 218 | 329 | none | 33,650 |

All answers were right: 1.5 to 1.9 million rows a run, compared with DuckDB. Run 1 ended early, 10 s behind, so its figures cover only 0.1 s of load.

The host was busy in the first four runs, so only the last two compare. They differ by 2% in CPU, and [one commit's runs have differed by 11%](cost-of-the-wrong-answer-fixes.md).
On the busy host the new commit kept up twice and the release failed twice, but the other tenants' load was not the same from run to run.
`05e9287c` has neither the new pace of epochs nor expiry by a horizon. Runs of 30 s over a short history hide large merges and the growth of state.

## The sixth hour: six runs without a report

```sh
python3 bench/tollgate/make_queries.py --seed 52917 > queries.sql
./dunlin bench --node-jars JARS --dir DIR --queries queries.sql --seed 52918 --scenario hour-six \
  --rate 150000 --nodes 5 --cores-per-node 6 --retention 60s --for 100s
```

The benchmark of `4a17e84f` crashed in its check after every run, as it could not read a window's length in microseconds. `09988f91` fixed that. A small trial run would have shown it first.
So **these answers are unchecked**, and there is no p99 or figure for the disk. No run had refused anything at its last line of progress, 151 s in.
The CPU time is that of the whole machine and run, with the generator and the start.

| run | commit | options | host wait | CPU-seconds |
|---|---|---|---|---|
| 1 | `8a6c6b5f` | | 26 s | 3,148 |
| 2 | `4a17e84f` | | 3 s | 3,100 |
| 3 | `8a6c6b5f` | `--epoch-millis 100` | 2 s | 2,522 |
| 4 | `4a17e84f` | `--epoch-millis 100` | 2 s | 2,210 |
| 5 | `8a6c6b5f` | | 198 s | 2,811 |
| 6 | `4a17e84f` | | 72 s | 3,194 |

By default the new commit spends spare CPU on shorter epochs. It had closed 8,200 to 8,600 by then, and the release 3,000 to 3,200. With the option both had closed 2,400.

## The sixth hour: level CPU time and half the disk

The same commands ran again with `8bb80c2e` and the seeds 38461 and 38462, once for each case. All five runs had right answers: 97,000 to 105,000 rows a run, at the last position.
The model's minute is 20 s, and "full" is its last three. These three runs refused nothing.

| run | commit | host wait | CPU µs for an event: second minute, full | p50, full | p99: second minute, full | peak of disk for a kept payment |
|---|---|---|---|---|---|---|
| 3 | `8a6c6b5f` | 10 s | 61.5, 99.6 | 110 | 178, 224 | 1,482 B |
| 4 | `8bb80c2e` | 2 s | 96.3, 94.5 | 41 | 112, 121 | 706 B |
| 5 | `8bb80c2e`, `--epoch-millis 100` | 5 s | 69.9, 67.8 | 101 | 190, 182 | 748 B |

The new commit's CPU time is level with either pace, so the pace does not hide a cost of expiry.
Once full it uses 5% less than the release, which is within the noise, or 32% less with the longer epochs.
**Before anything expires it uses more:** 57% by default, and 14% with the longer epochs. The cause of that 14% is not known, and it may be noise.

The release's run with the option was left out for lack of time. In the section above the option saved the release CPU too, so at equal epochs the gain is probably under 32%, and the cost over 14%.

### Two kills

These runs added `--faults kill --repeats 2`. Waits and refusals are those after the table had filled.

| run | commit | host wait | p50 | p99 | latest result | worst acknowledgment: after a kill, after a return | refused | peak of disk for a kept payment |
|---|---|---|---|---|---|---|---|---|
| 1 | `8a6c6b5f` | 66 s | 125 | 619 | 1,267 | 524, 343 | none | 1,640 B |
| 2 | `8bb80c2e` | 3 s | 54 | 503 | 1,236 | 522, 233 | none | 956 B |

A kill costs as much as it did. The release's run was not sustained: it fell 25 s behind and refused writes while the table filled, before any kill. The cause is not known, and the host is a suspect.

The [refusals of 76% after returns](cost-of-the-wrong-answer-fixes.md#kills-in-the-sixth-hour-a-possible-regression) did not recur. That does not prove the fix in `45f5ccd4`:
that run kept three times as many payments and had five kills, and its commit was not run at this size.

### What the short model hides

It keeps 9 million payments of 16,686 cards, and the heaps have room to spare. A returning node has little to read, and no window lives long.
The table is full for only 100 s, which is too short to show slow growth of the disk or the largest merges. All nodes share one disk and have no network between them.
