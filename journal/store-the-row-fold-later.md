# Store the row and fold later: measured in part, and not built

## The problem

Under the full set a payment sends 12.2 rows and stores 11.9. Of those, 6.2 sent and 7.4 stored are for aggregates over payments alone, and over 3 of each are the values of `min` and `max`.
The plan had three steps, which a prototype in one thread had put at 2.7 µs against 4.8. The goal was 1.4 times the events for each core, and the work was to stop if the sixth hour had not gained 15% after the second step.

1. One shuffle for all of a table's aggregates.
2. That shuffle's rows are the store, and `min` and `max` keep only the extreme.
3. Groups are folded into the tree every 30 s.

**Only a part of the first step was built, and it is parked (`813bf2cf9`).** The second was measured by a bound, and the third [only later](interfaces-and-other-loads.md#checkpoints-every-30-s). No store or placement has changed.

## What was tried

The parked commit places an aggregate by the ids in its key, even if it has a `min` or `max`. All aggregates by merchant then share one shuffle. It needs `-Ddunlin.oneShuffle=true`, ignores plan versions, and has no list of hot keys.

The *bounds* rewrite `min` and `max` as `sum`. Those aggregates then join the shuffles and store no value, which is less work than any real design would do.

`FlowBenchmark` on 3 shards, with seed 90417 and `-Dcards=100000 -Drows=2000`. The counts are exact. The times are single runs on a machine with a load of up to 250, and only those in one column ran side by side.

| for each payment | rows sent | values stored | caches, B | µs | µs |
|---|---|---|---|---|---|
| today | 12.2 | 3.0 | 111 | 9.6 | |
| one shuffle by merchant | 9.3 | 3.0 | 111 | 9.3 | 8.0 |
| and no extreme by merchant, a bound | 9.3 | 1.5 | 64 | | 7.5 |
| and no extreme at all, a bound | 7.8 | 0 | 64 | | 7.7 |

Then four clusters at once shared a virtual machine of 32 cores, each with three nodes of two cores. The figure is the CPU time of all threads but the compiler's, over 20 s after 36 s of load, in µs for each event.
The machine got a third faster during the runs, so only the pairs compare. The runs ended before the answers were checked or a p99 was printed, and are too short to judge merges.

| | today | changed | |
|---|---|---|---|
| full set at 70,000/s, one shuffle, side by side | 50.6, 45.6, 35.3 | 50.4, 43.8, 32.6 | 0 to 8% less |
| `hour-six` at 40,000/s, one shuffle, in the next run | 88.2, 61.3 | 88.3, 61.4 | the same |
| `hour-six`, no extreme at all, side by side | 88.2, 61.3 | 80.8, 56.5 | **8% less** |

A third run of today's `hour-six` was cut off before it printed. Fixed costs are large at these rates, so the shares would be somewhat higher near the limit.
An earlier series at 130,000 and 80,000 events/s is void: most of its loads ended early, probably because cold nodes fell too far behind, and the script did not notice.

```sh
git checkout 813bf2cf9
HEAP=5g WARM=36 SPAN=20 bench/side-by-side/run.py full:70000:full:steady full+:70000:full:steady six:40000:full:six bound:40000:nomax:six
```

## Why it stops here

**The bound of the first two steps is about half of the 15% that they had to gain.** The rest of this section is argued from the code.

**The part that was built would cost p99.** Values do not fold on the way, so a hot merchant's 1.5 for each payment all meet on one shard. On 784 shards that [tripled the busiest root's rows](rows-or-partials.md#two-hops).
A split by value would mend it, at the price of [one more round](where-the-time-goes.md). A logged list of hot keys does not help by itself: a store has one placement for ever, so those keys' groups would need a second operator, and the view a union of both.

**The prototype's other half does not fit the engine.** Half of the values are under keys with no merchant, such as a country. The prototype kept a partial group of those on each merchant's shard, with only its extreme. That meets three obstacles.

| obstacle | why |
|---|---|
| A followed view needs the whole group | That takes a second exchange, or today's values. But who follows a view is not logged, and [a store must follow from the log](what-the-redesigns-agree-on.md) |
| A partial group cannot be split | When a shard splits, an extreme stays in one half while its row, and so its retraction, may go to the other |
| A read expects each group on one shard | `HAVING`, lookups, ranks and builds would all have to merge partial groups first |

**The extreme saves little where it fits.** Most groups by merchant get one row in a checkpoint, so their extremes are as many as their values. Only the third step changes that. It would replace about 6 stored rows with 1 shuffled row and about 3 folded ones, while each standby would have to match rows itself.

**My wrong guess** was that three fewer rows on the links would show clearly. The matching only moves from the leaf to the root, and as many rows are stored as before.

## What to try next

[A later profile](what-is-left-of-an-event.md#what-lost) speaks against both under the full set.

- **Fold later for the merchants' shuffle alone,** if runs of ten minutes show that merges are the largest gap. First bound it with `--checkpoint-millis 30000`, over a run that reaches the second level.
- **Let unfollowed aggregates wait at the leaf.** Today their input waits at the root, but is matched and sent in every epoch. The leaf could hold the table's rows until the cut, and match them in large batches while it is idle.
  Stores would add up as today, so format 8's views would gain. A read would first ask every shard for the partials that it holds, and give those to `ViewRead` as unstored input. The epochs at which a leaf lets go must be logged, or a replay would send rows twice.
  This is the one idea that cuts the fixed cost of [unlike views](conditions-without-an-index.md).
