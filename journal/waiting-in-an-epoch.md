# What a result waits for

## The problem

On five machines at 250,000 events/s, a result took 273 ms at p50 and 756 at p99. But the work on an epoch's way, from its close to its subscribers, was about 20 ms on each
shard, and an overloaded cluster left a third of its cores idle. So most of the wait was not work.

## How it was measured

Throwaway builds logged each epoch's close, each route's delivery and each stage's end, every task of over 20 ms, every slow sync and every pause. A watcher took the stack of any
task that had used 10 ms of CPU. Five nodes had 4 pinned cores and 11 GB each on one quiet machine with 32 AMD EPYC cores, with no TLS and `-XX:+AlwaysPreTouch`. They ran the full set, with 3 or 4 million cards, for 30 s after
30 to 35 s of ramp and warm-up. Old and new took turns, once at each rate. All answers were right. Runs this short miss large merges, so they compare schedules and are no sustained rates.

At `08332dc8` and 400,000 events/s, in ms after an epoch's close:

| step | done on the last shard, p50 | a shard's own work: mean, and the most on any |
|---|---|---|
| the tables' stage | 49 | 4, 14 |
| the aggregates' parcels arrive | 75 | |
| the aggregates | 156 | 18, 37 |
| the leaderboards after them | 191 | 0.2, 2 |

Each step waits for the slowest of 20 shards, so even one with no work costs about 25 ms. The trace showed three causes.

- Four workers fill four cores, and the hub, the disks and the packers then queue behind them.
- The epochs just after a cut took up to twice as long as the others, and they are the p99. A worker sorted up to 65,536 rows in one step, or matched 16,384, while live work waited.
- Pauses took 20 ms, 2.7 times a second on each node. So some node was paused for a quarter of the time.

## What was changed

| change | events/s | revision p50, p99: before | after | `INSERT` p50: before, after |
|---|---|---|---|---|
| lower priorities for workers and background threads, on `08332dc8` | 250,000 | 142, 279 | 117, 210 | 11.5, 6.3 |
| | 330,000 | 165, 388 | 146, 343 | 16.3, 9.3 |
| | 400,000 | 246, 525 | 205, 430 | 25.5, 17.3 |
| encoding and matching on helper threads (`7ddb1a09`) | 300,000 | 125, 267 | 117, 214 | 8.5, 6.0 |
| | 400,000 | 133, 296 | 127, 267 | 8.5, 7.0 |
| | 500,000 | 185, 457 | 151, 320 | 12.8, 9.5 |

In two of the six pairs the host kept the older run's cores waiting for longer, 24 and 16 s in all against 2 and 1, which flatters the change. Other work landed between the two halves of the table.

The first trial also lowered the thread that writes checkpoint files. Slow syncs of the log then took 16 s in all where they had taken 7, at the highest rate. Our guess is that it held the file system's locks while it waited for a core. So
no thread that writes files gives way, and workers are 3 steps nicer where the trial had 5.

A helper only reads batches that no longer change, and the worker takes its result in a turn of its own. A read that needs waiting input at once matches it again, and the helper's result is dropped.

After that, nearly all long tasks were one operator storing its whole share of the waiting input. It now goes a slice at a time, which was not measured alone.

## What did not help

| idea | outcome |
|---|---|
| ZGC | On five machines at 260,000 events/s: p50 173 and p99 449 ms at 43.8 µs, against 138, 434 and 34.9 with G1 |
| Pauses of 10 ms | There: 141, 280 and 36.9 µs, and a lookup's p99 of 52 ms against 66. The p99 of one setting varies as much between runs, and the CPU time is worse |
| The JDK's full inlining | There: 136, 293 and 35.4 µs. The 8% that it once gained on workers did not show |
| Overwriting old log files in place of appending | In a loop of 32 kB writes, a sync took 0.35 ms against 0.66, and 0.12 ms less CPU. That is 2 to 3% of a node. Not built, since recovery tells a torn end by the file's length |
| Packing a large parcel on several threads | Packing, sending and unpacking the aggregates' parcels take 26 ms at 400,000 events/s. At most half of that could go, with no gain in CPU time. Not built |

We expected an epoch's fixed cost to have a few large parts. At 8,000 events/s and 20 epochs a second, the largest method of our own took 1% of the CPU time, and the log's syncs 4%.

## What is left

Pauses are the next cause, and they grow with the cluster: among 800 nodes one is always paused. If all nodes collected in the same epoch, they would wait once and not once for each. G1 has no supported
call that starts a young collection, so that was not tried.
