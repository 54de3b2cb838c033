# What format 9's fixes cost the sixth hour

Five nodes have no guests, so these runs show the fixes and the new scan, and nothing of spares or the wide log. They ran in turns on a quiet machine of 32 AMD EPYC cores, each build with its own benchmark.
All six had right answers and refused nothing. The default gave only about 17,000 cards.

```sh
python3 bench/tollgate/make_queries.py --seed 70120 > q.sql
./dunlin bench --queries q.sql --seed 70121 --scenario hour-six --rate 150000 --nodes 5 --cores-per-node 6 \
  --retention 60s --for 60s --faults kill --repeats 1 --down-for 5s --change-every 5s
```

| waits in ms | `5a00cb2b` | `24fa18da` |
|---|---|---|
| revision p50 | 90, 55, 54 | 61, 57, 61 |
| revision p99 | 1,960, 1,280, 878 | 1,591, 1,049, 1,380 |
| p99 before the kill | 563, 184, 193 | 262, 261, 267 |
| p99 at the kill | 1,587, 2,022, 1,595 | 2,348, 1,708, 2,084 |
| longest acknowledgment at the kill | 587, 510, 481 | 650, 693, 604 |
| µs of CPU for an event, in the last 20 s | 92, 81, 79 | 86, 84, 86 |
| a new view is live, at p50 | 778 to 975 | 399 to 570 |
| a replace is live, at p50 | 2,692 to 3,880 | 563 to 818 |

The release's first run waited 17 s for its host, and was not sustained. Against its other two, **an event costs about 6% more, the p99 with no fault is 40% higher, and a kill holds acknowledgments a little longer.** [A later entry](what-is-left-of-an-event.md#the-regression) has the cause of the CPU time, and runs in which both are better than the release.
Backfills are two to five times as quick, from six new views and five replaces in each run.
