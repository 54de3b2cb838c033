# The first redesigns against the release

Did the first redesigns make the main job faster or slower than the release `8a6c6b5f`?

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
