# Where the groups' time went

## The problem

Under the full set, aggregates and ranks took about half of a node's CPU: matching, folding, caches, and the sorting and merging of what they store. The aim was 20 µs for an event in all, with 5 rows sent and 3 kB of garbage.

## How it was measured

`FlowBenchmark` said 12 µs where the workers of real nodes took 24 to 34. It had no history, so no revision missed a cache, and its epochs were few and its windows young. It now loads a history,
subscribes afterwards, and revises one old and one recent payment for each hundred new ones. The unchanged code then took 20 µs and 27 kB. We added throwaway counts of the rows sent on each lane and stored by each kind of query.

Its times vary twofold with the machine's other work. So we compared only runs made side by side, and took the shares from profiles of five real machines.

## What we found

**Nothing waited.** The input of unfollowed operators was meant to wait for many epochs. A profile showed it being split inside the step that feeds thresholds, where it had no business. Rows for kept views
are placed without their operator's number, as a threshold's are, and were taken for those. So any alert in an epoch ended the stretch, and every operator with a row ran and stored in every epoch. Every answer was right,
so no test failed. Those rows did not fold either, even under a hot key.

| step | plan alone, side by side | on real nodes |
|---|---|---|
| input waits until the cut (`6ee14c5d`) | 24.8 to 22.8 µs | An unfollowed store takes one batch for each checkpoint, where it took twenty. Those small batches had all outlived a collection |
| partials fold straight from each aggregate's selection of a batch (`f0a67532`), and groups are narrower and small extremes lazy (`532cbd56`) | 23.8 to 23.3 µs. Garbage 30 to 26 kB, caches 302 to 227 B | With these and the first, the plan's passes went from 15.2 µs of an event at `08332dc8` to 10.6 at `d879f7d3`, on the same five machines at 250,000 events/s. Reading late groups stayed at 0.7 |
| a miss skips the batches that came since its cache last lost a key (`4365d373`) | not measured apart | Indexing those batches had been a quarter of a miss |
| [full cells of thresholds](thresholds.md#when-cells-fill) (`679b158b`) | 7.8 to 4.2 µs for the rules | 400,000 events/s held, where it had not |

**My wrong guess** was that the copies between matching and folding cost much time. They were a seventh of the garbage, but removing them hardly showed in one thread. What is left there is the matching itself, and cache misses in the groups.

Looking for hot values in only every eighth delivery saved 1% of the plan, and missed a drifting key in the tests. The search is now skipped only when no key can have most of a delivery's rows.

Before and after all of this, with the tree's new encoding too, the benchmark on 8 shards gave 20.0 and 9.1 µs, and 27.5 and 11.8 kB. Those runs were an hour and a half apart, so only the bytes compare well.

None of it helps a single view. Side by side with `08332dc8`, `TimeBenchmark` gave the same rates for sums, `max`, `count(DISTINCT)` and the latest row, within 12%. The top 10 of 100,000 keys gained 19%. Kept rows came out a fifth to a quarter lower, in
runs of a third of a second, which we did not follow up.

**`HOP` over keys that seldom repeat** is no faster. A followed view must give 120 changed rows for each row of input, and its profile is spread over finding, copying, adding and storing those groups.

**The aim is missed.** At `8f75d731` five machines held 400,000 events/s for 120 s at 27.6 µs an event, in one checked run, with the changes to storage and joins of the same day. The profile is flat again.
Nexmark's q4 and q6 were slower than the released build in one pair of runs. Their aggregates and ranks took under 2% of a local cluster's CPU, so the cause is elsewhere, and we did not find it.

## The rows that stay

A payment still sends 13.2 rows on 20 shards, and stores 11.1 after folding. These are counts from the benchmark, which does not fold across a node's shards as the trees do.

| for | sent | stored |
|---|---|---|
| the three joins | 2.8 | 2.7 |
| thresholds | 1.4 | 1.3 |
| shuffled by merchant | 1.0 | |
| values of `min` and `max` | 3.6 | 3.1 |
| sums: those aggregates' own, those of keys with few values, and those made from shuffled rows | 3.5 | 3.3 |
| leaderboards' changed groups | 1.0 | 0.6 |

On real nodes a sent row costs about 0.3 µs and a stored one about 0.5. The options below were argued from those figures, and none was built.

| option | would save | why not |
|---|---|---|
| Send only the values that may become the extreme | up to 3 sent and 2 stored | Deletes can use up any number of candidates, and an expiry does. The rest would then have to come from a scan of the table by every shard, inside one epoch |
| Place `min` and `max` by merchant, so that they join its shuffle | 3 sent | The first merchant's shard would take 30% more rows than the others, and every epoch waits for it. [Two hops](rows-or-partials.md#two-hops) make that worse |
| Hold unfollowed partials at the leaf until the cut | 1.3 sent | Values do not fold however long they wait. And a lookup by key would have to ask every shard |
| Derive an aggregate's sums from its values | 1.4 sent and 0.9 stored | Reading a large group would then cost its values, or need a second form of summary |
| Derive the ratio rules from their finest window | 0.7 stored | Each followed window still needs its own cached groups, which is most of their cost |
| Let the rules read the cards' join's rows | 1 sent and 1 stored | The join has no order by time, and drops a payment whose card is unknown. It is the largest of these, and the next to try |
