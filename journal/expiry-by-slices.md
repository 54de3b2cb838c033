# Expiry by slices

## The problem

Under [the model of the sixth hour](hour-six-benchmark.md), `8a6c6b5f` took 60 µs for an event while its table filled, and 90 once it was full, with 831 B of disk for a kept payment.
Each shard swept its old rows back through every operator, and each retraction was stored, copied and merged like a payment. Windows wore down as that went on, and no version had a rule that a user could state.

## The design

A control record gives each version one horizon for each table. Stores hide what is before it, merges drop it, and only readers that mix times get retractions.
[The manual](../docs/reference/tables.md#retention) has the rule, and [the architecture](../docs/internals/expiry.md) the steps. The options that lost were argued, and not built.

| how time rides with rows | |
|---|---|
| A hidden column on every row | A retention is set after the views are made, so each `ALTER` would plan and build them all again |
| **An analysis of the plan as it is** | A new retention takes effect in place. Any edge that the analysis cannot vouch for gets retractions, which is always right. The price: an alert that shows no time makes its join read and probe the expiring rows |

| what a cutoff covers | |
|---|---|
| The whole store, for good | After `RESET (retention)`, no history could be loaded |
| A new store after each reset | A change of the event time still needs two filters on the old one |
| **Its own run and the earlier ones, like a range tombstone** | Replicas may mix any owners' files, since the cutoff follows from the log |

| filing | |
|---|---|
| A fixed grid of slices | Corrections reach all ages, so each segment would have a run for every slice, and a lookup would ask hundreds |
| **Three runs: the bulk, earlier rows and later ones** | Rows arrive nearly in order, so a segment already is a slice if merges stop at an eighth. A NULL or a row dated 2099 pins nothing |

| the size of a step | |
|---|---|
| A slice at a time | Long windows would get a slice of retractions in one version |
| The clock's second | A shorter retention would take its whole backlog in one version |
| **The least that any shard allows, sent with the barrier** | Each goes by a sample of its oldest times. Rows of one time cannot be parted that way, so a large crowd is still swept. [Its windows leave first](bugs/window-wears-down-under-a-crowd.md) |

A run is sorted by hash, so the rows of one step are spread all over it. `ExpiringRows` keeps a sixteenth of a run for each pass. A run never changes, so that cache needs no upkeep.

## What went wrong

| found by | fault | cure |
|---|---|---|
| the simulator | A subquery tied to its row by `date_trunc` is planned as a group, which left whole, so its count was 0 | Groupings that the query did not ask for are marked as no windows. Likewise a sliding window's slices carry its full size |
| the simulator | A backfill gave a join rows that expired in the same epoch | A join filters its input by its cutoff too |
| the simulator | A warm standby's join read a version that was gone | It drops that side's cache when it is warmed past a step |
| a test of pre-aggregation | Left changes met the expiring rows of a right side, and were never taken back | Those rows are joined with the left side after the epoch |
| an independent tester (a model) | [A longer retention took today's total away](bugs/longer-retention-takes-a-window-away.md), and a reset ended subscriptions | |
| both | [The cure for the latter hung the cluster](bugs/rebuilt-view-stops-all-versions.md) | |
| a reviewer (a model) | The benchmark trusted the cluster's horizon, so rows that left too early would have passed | It is bounded by the checker's clock |

## Numbers

**The goals are not shown.** They were 1.15 times the second minute's CPU, 200 B for a payment, and no step in the p99, at 150,000 events/s on 32 cores.
These are single runs of `hour-six` at 15,000 events/s, on three nodes that shared four cores of a busy machine with the generator. Both had right answers.

| run | CPU for an event, by period (µs) | p99 when full | peak of disk for a payment |
|---|---|---|---|
| 3,000 views, 60 s retention, just before `c1adabfe` | filling 243, 237, 167; full 187, 184, 193, 170 | 427 ms | 1,428 B |
| 300 views, 90 s, `09988f91` | filling 118, 119, 147; full 100, 86, 81, 67 | 135 ms | 639 B |

The second run shared its cores at first with the same run on `8a6c6b5f`, which fell 40 s behind and ended. So there is no comparison, and its first periods say nothing.
At one point about half of its disk was the input log. In the first run the last three periods cost 1.09 times the last one of the filling, but at this rate an epoch's fixed cost hides much.

In the first run's profile, when full, merges took 11.5% of a node, reading expired rows for subscribers and alerts about 5%, and the sample for the pace 0.07%. Small stores were then given a single pass in merges. That was not measured.
On one store alone, `StoreHorizonTest` holds the peak under 1.3 times the live bytes, with under twice the input rewritten.

## What is left

| | how to go on |
|---|---|
| The goals | Run `hour-six` at full size, in turns with `8a6c6b5f`, and the long run whose windows outlast its retention |
| A join or an alert whose readers need no time stores none, and gets retractions | Carry the time for them once the table has a retention |
| One message for "all before T has gone" | Not built |
| A source's row between the clock's limit and a horizon that a longer retention has left ahead | It is dropped as expired, and not listed as a bad record |
