# The goals of the sixth hour

[Earlier runs](returns-and-overload.md) of `hour-six` were at 150,000 events/s, far below the goal. These try the goals themselves, at `ad2c7dc9`.
Every figure is a single run with new queries. Answers were checked and right, except where that is said.

| goal | result | |
|---|---|---|
| 500,000 events/s, with a p99 under 1 s in every minute | 273 to 316 ms once full. The first 40 s, with cold code, were up to 12 s late and had refusals | met, after the start |
| CPU for an event when full, at most 1.15 times the second minute's | 37.0 µs against 36.5 | met |
| results within 2 s of each of five kills, with nothing refused | 2.1, 2.5, 2.3, 2.0 and 1.9 s. Nothing was refused | **missed** |
| a returned node has its share in 20 s | 14 to 18 s | met |
| its return does not show | a p99 of 443 ms, against 223 | **missed** |
| the former rate within 10 s of 30 s at 150% | at once. But 750,000/s was no overload | not shown |
| the same after a minute with half of the caches | it never fell behind, in a small run | not shown at full size |

## Large runs

One virtual machine of 32 AMD EPYC cores ran five nodes and the generator. It waited 22 and 5 s for its host's CPUs.

```sh
python3 bench/tollgate/make_queries.py --seed 36200 > queries.sql
run="./dunlin bench --scenario hour-six --queries queries.sql --retention 2m --p99 1s --nodes 5 --cores-per-node 6 --trace trace.csv"
$run --seed 36201 --rate 500000 --for 2m
$run --seed 36202 --rate 300000 --for 235s --faults kill --down-for 8s --burst-at 290s
```

For lack of time the retention was two minutes, where the model has three. So the tables held 60 and 36 million payments, a "minute" was 40 s, and kills came 30 s apart.
The disks peaked at 399 B for a kept payment in the first run.

**The highest rate was not found.** I expected 500,000/s to be near it, and took 60% and 150% of that. But the first run drained its backlog at 822,000/s, before any expiry.
The second took its burst of 750,000/s in full, with no result later than 562 ms. So the kills probably met less than 60% of the true limit, and would be later there.

In the last kill, one node caught up 1.6 s after the new roster. Its state was open at 0.1 s, and the replay of 64 epochs ended at 1.1 s. So the replay is the largest part.

## Small runs

Nodes of one core shared four cores of a busy machine with the generator.

| | run | result |
|---|---|---|
| half of the cache budget for a minute | `hour-six`, 1,500 views, 80,000 cards, heaps of 600 MB, 25,000/s | A p99 of 200 to 292 ms in the periods that it touched, and 192 and 228 on either side. Nothing was refused once full. I did not record how much was evicted |
| storms | 3,000 views, 10,000 cards with 540 payments on average, 10,000/s | Revisions, which include late corrections and changes of such cards, had a p50 of 52 ms and a p99 of 164. A fleet card took 86 ms, or 225 at worst, and the two great storms 353 and 542. **Not checked:** DuckDB ran out of memory |
| four kills with 10 million cards | four nodes of 2 GB, 300 views whose windows outlast a retention of 60 s, 15,000/s | It caught up after each. The latest result took 1.8 s, and nothing was refused |
| small heaps | 450 MB, 900,000 cards, 1,000 views, 22,000/s | 5.4% were refused, all in the first 40 s. The compiler then took 31% of a node's CPU, and the collector 13%. Three nodes had one full collection in all, so cold code is the likelier cause |
| the same with 3,000 views | 900 MB, 1.8 million cards, 30,000/s | It saved 25,000/s, and was ended 10 s behind |

The switch that halves the budget is on `try/sixth-hour-runs` (`6ba0f067`), with the scripts. A prefilter or a join that must shrink still drops its whole cache at once.

**Three runs collapsed, and say nothing.** The long run, side by side with `8a6c6b5f` at 10,000/s, fell three minutes behind on both commits. Small heaps with a ramp came next, and were 25 s late at 4,400/s, with 0.6 cores busy.
The machine was probably overloaded by other work, but its load was not recorded. None was repeated.

## A shorter replay

A checkpoint every second should halve the replay. Each run had three kills, on four small nodes with 1,000 views at 25,000 events/s.

| `--checkpoint-millis` | from the roster until caught up, in ms | worst p99 in ms: kill, return, no fault | peak of disk for a payment |
|---|---|---|---|
| 2000 | 962, 842, 943 | 1,335, 1,159, 242 | 532 B |
| 1000 | 675, 899, 493 | 1,221, 1,169, 397 | 634 B |

It gained about 0.2 s at a kill and nothing at a return, and it took more disk. So the default stays. Try it at full size, where the replay is longer.
An earlier run with a profiler, 1,500 views and 30,000/s had a p99 of 7.9 s at its last kill, which another cluster overlapped by mistake. The compiler took a third of the CPU just after its kills, so small runs overstate cold code.
