# The second redesigns against the release

How does the main job compare with the release `8a6c6b5f` after the second redesigns?
Results come about twice as soon, and the disk peaks at a third of the size. CPU time for an event is 24% lower once payments expire, but 31% higher before that, and 11% higher under steady load.
**One of each side's three runs of the sixth hour was not sustained.** Those two are left out of these ratios, and neither is explained.

The machine, the method and the terms are those of the [first comparison](first-redesigns-against-the-release.md), which also says what these short runs hide.
Options were the defaults, and the seeds were new. Waits are in ms, and those for results are of revisions.

## The sixth hour

```sh
python3 bench/tollgate/make_queries.py --seed 90743 > queries.sql
./dunlin bench --node-jars JARS --dir DIR --queries queries.sql --seed 90744 --scenario hour-six \
  --rate 150000 --nodes 5 --cores-per-node 6 --retention 60s --for 100s
```

| run | commit | host wait | CPU µs for an event: second minute, full | p50, full | p99: second minute, full | peak of disk for a kept payment | sustained |
|---|---|---|---|---|---|---|---|
| 1 | `8a6c6b5f` | 71 s | | | | | **no** |
| 2 | `8dd2c9bc` | 7 s | 69.9, 68.0 | 43 | 89, 110 | 504 B | yes |
| 3 | `8a6c6b5f` | 2 s | 52.8, 90.1 | 102 | 172, 199 | 1,401 B | yes |
| 4 | `8dd2c9bc` | 5 s | 68.8, 97.9 | 123 | 87, 778 | 482 B | **no** |
| 5 | `8a6c6b5f` | 3 s | 53.2, 88.5 | 107 | 164, 221 | 1,542 B | yes |
| 6 | `366ded34` | 6 s | 69.2, 67.2 | 42 | 91, 103 | 514 B | yes |

The virtual machine failed after run 4. Runs 5 and 6 followed the steady runs below, on their machine and with their commit.
All answers were right: 61,000 to 154,000 rows a run, compared with DuckDB. The sustained runs refused nothing.

Run 1 ended in the warm-up, 20 s behind, with 7,778 refusals by its last line of progress. Its first 20 s had a p50 of 3,410, a p99 of 19,200 and 230 µs for an event. The busy host is a suspect.

**In run 4, 96% of the inputs counted as refused at least once.** Its p99 rose between 40 and 60 s, just before payments should begin to expire. The cause is not known, and a fault in expiry is not ruled out.
One guess is that the machine's wall clock jumped ahead, so that payments were too old when they arrived:

- The client had counted no refusals after 151 s. The report also counts the writes that `AgedRows` sends again because a payment has passed the retention.
- Timed from outside, the run took 28 s longer than run 2, and its check found half as many rows.
- The machine failed next.

That run's clocks were not recorded. In runs 5 and 6 the wall clock kept step with the monotonic one. A later run with such a step [showed the same signs](bugs/clock-step-looks-like-refusals.md).

## Steady load and single statements

```sh
python3 bench/tollgate/make_queries.py --seed 47219 > queries.sql
./dunlin bench --node-jars JARS --dir DIR --queries queries.sql --seed 47220 --scenario steady --probe \
  --rate 420000 --nodes 5 --cores-per-node 6 --history 2000000 --ramp 12s --warm-up 15s --for 30s
```

| run | commit | host wait | p50 | p99 | `INSERT` p99 | lookup p99: table, view | events for each CPU-second |
|---|---|---|---|---|---|---|---|
| 1 | `8a6c6b5f` | 250 s | 188 | 594 | 722 | 145, 580 | 24,101 |
| 2 | `366ded34` | 11 s | 52 | 132 | 46 | 32, 29 | 26,424 |
| 3 | `8a6c6b5f` | 2 s | 118 | 232 | 58 | 31, 50 | 30,294 |
| 4 | `366ded34` | 1 s | 48 | 106 | 44 | 27, 25 | 27,266 |
| 5 | `8a6c6b5f` | 2 s | 120 | 235 | 66 | 39, 56 | 29,494 |
| 6 | `366ded34` | 2 s | 50 | 122 | 43 | 30, 27 | 26,481 |

All six were sustained and refused nothing. All answers were right: about 1.4 million rows a run. The host was busy in run 1, so it does not compare.

The new commit handles 10% fewer events for each CPU-second, by the medians. It spends spare CPU on shorter epochs, and closed nearly three times as many.
Lookups in a table show no clear gain, as the ranges overlap. Neither commit ran at its highest rate, so these runs do not compare capacity.
