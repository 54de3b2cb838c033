# Refilling the horizon's bin

## The problem

A pre-aggregated join stores one total for each key and bin of time, dated by the bin's start. Its cutoff is the table's horizon, so it loses a whole bin when the horizon enters that, while the table still has the bin's later rows.
Its readers cannot tell, since their windows at the horizon have left. A new view with a longer window can: its oldest window stays, and [lacked those rows](bugs/oldest-window-of-a-join-lacks-rows.md).

## Options

| option | result |
|---|---|
| Send the join a retraction for each expired row | Built earlier, and not kept. Expiry is no longer nearly free, which `expiredSalesAreNotSentToTheJoin` requires |
| Exact times for a join that gains a longer window | Argued. It loses its pre-aggregation for good |
| Keep the horizon at the bounds of bins | Argued. A bin's rows would leave in one version |
| A join of its own for the longer window | Argued, and the first plan. Each new longest window adds a join that takes every payment for as long as its views live. It is not enough either: the next finer view splits that join's bins, and the horizon's bin goes again |
| Date a total by its bin's end | Argued. The bin then keeps rows that have expired, which no move can take back |
| Lower the join's cutoff for the new reader | Argued. The old store would take the move's retractions for a bin that it has dropped, and they would cancel the new rows |
| **Send the side again, and date the horizon's bin by the horizon** | One move for each new longest window, and no cost in between |

The move is the one that gives a join more columns. The old store ignores the retractions below its cutoff and the new one takes the rows, so the difference flows to the readers. Older readers drop it with their own cutoffs.
An earlier note guessed that a move needs both stores to take the same rows. It does not: a move to exact times had always relied on the difference.

The bin stays while the cutoff equals its date, which is until the horizon's next step. That step waits until every window at the horizon has ended, so no reader misses the bin.

A join of plan version 9 therefore has just the horizon as its cutoff. Older ones also kept a bin with rows within the retention. During a move from coarse bins to fine ones, that could keep expired rows where a new reader would see them, so new joins do without it.

## The planner learns the horizon

"The planner cannot know the horizon" was the reason for leaving the bug. Steps of the horizon are passing records, which a start from a checkpoint skips, so a plan that depended on them would differ between nodes.

| option | |
|---|---|
| Keep every step | There are several a second |
| Log the horizon as an order, after the definition | A view over small tables goes live in the epoch of its definition |
| Let the gateway put it into the definition | The horizon may move before that is logged |
| **Keep the horizons beside each epoch of lasting records** | At most 50 bytes for each table with a retention, which count towards the next catalog snapshot |

With the horizons left out of that replay, `ShortWindowsTest` fails after its cold start.

## Measured

Three pairs of short `hour-six` runs, each pair at the same time on the same four cores of a busy machine: 600 views, 3,000 events/s, a retention of 40 s, and a query change every 2 s. All six had right answers.

| seed | events per CPU-second, `5a00cb2b` | with the fix | p99 from a revision in ms, `5a00cb2b` | with the fix |
|---|---|---|---|---|
| 7101 | 1,751 | 1,743 | 670 | 1,285 |
| 7102 | 1,746 | 1,725 | 593 | 626 |
| 7103 | 1,794 | 1,774 | 801 | 777 |

CPU is about 1% higher in each pair, in a build that had other changes too. The first pair's p99 comes from one stretch of 13 s, whose cause was not looked for.
At that rate the fixed cost of epochs dominates, and the runs did not count refills. So the cost of one at full scale is not measured. It should be that of any move of a join's side.
The benchmark ends the retention before it compares, so only the tests check the oldest window.
