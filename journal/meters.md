# Meters: halt by measurement, without logging first

## The problem

One ordinary statement could stop a cluster. On the released build, with three nodes of one core, while other clients wrote, read and subscribed:

| statement | heap | what happened |
|---|---|---|
| a `CUBE` of six columns over 300,000 rows | 512 MB | all nodes died |
| fifteen nested `x \|\| x` over 1,000 rows | 512 MB | all nodes died |
| a `HOP` with 3,600 windows for each row | 1 GB | others waited 11.9 s |
| `amount > (SELECT avg(amount) ...)` over 1.5 million rows | 1 GB | others waited 33 s |
| one row read from a running total of 2 million | 1 GB | others waited 5.3 s |

The guards were counts for joins and limits for single functions, and each new kind of query needed another.

## Stopping an expression

Feeds of many views share one pass over a batch, so an exception from one slow function would unwind them all, some in the middle of changing state.
Instead the function asks its meter between runs of rows. The meter finds the feeds that contain that call, orders their targets to halt, and only then
says no. The remaining cells get an error mark that nobody reads. If it finds no owner, the call goes on. Operators know nothing of this.

One-off reads change no state, so they are stopped by an exception. They must also yield inside an expression, which takes a thread. So the worker
only scans, and the query runs on threads that pass a few permits around. Virtual threads would have shared their carriers with the clients.

## No record before the halt

The plan was to log each halt before sending it, so that a replay sends the same. That is not needed. Splits had already forced the rule that no answer
rests on a halt being repeated: the order travels in the very parcel that lacks the rows, so each receiver has either all the rows or the order.
Two things keep the rule. A shard that leaves rows out sends the order in each such parcel, and a view that a meter stops keeps no last version.

We went through it again for each place where two runs of one epoch can meet.

| what two runs may differ in | why no wrong row follows |
|---|---|
| parcels | A root applies each source's part once, and that has all the rows or the order |
| a root that halted, and then failed before the suspension was logged | Its heir gets every part again. If none has the order now, the view is whole, and a reader has only seen an error that has since cleared |
| checkpoints | A halted operator writes its halt in every epoch, so any file that lacks its rows has the halt. A shard that opens such files halts |
| **files that a running heir adopts** | An earlier owner may have saved a cut that the heir has replayed with no halt. The heir then read those files in place of its own rows, and did not look for halts in them. It does now |

We found the last by reading, not by a failing run. Logging first would have closed it too, but each halt would wait for a round of the log in the middle of an epoch, and a replay would have to read ahead.
`BuildCasesTest` has some simulated processes halt an operator that their successors do not.

## Telling careless from large

Every limit has a term that is linear in the input, so a correction of millions of rows passes. A comparison with a global average costs the same as a
corrected exchange rate, and differs only in that every ordinary row causes it. So an operator falls behind only after five long epochs, and never if it
merely joins tables on their keys. Times are the thread's CPU time. That is a system call, so elapsed time stands in for up to a millisecond.

## What went wrong

Single runs on four shared cores, with the same statements.

| first try | result | now |
|---|---|---|
| Bound a view's rows in the open epochs to a sixteenth of the heap (7559b037) | The cube and the hop still killed nodes. Each epoch was within the bound, and its rows stayed until a checkpoint | Add up five seconds |
| Bound them by the heap alone (e57d5d43) | Nobody died, but 32 MB of rows took the later stages seconds, and others waited 5.4 s | At most 8 MiB |
| Shrink a build's steps for as long as they are slow (7559b037) | With the global average a step costs the same at any size, so the build did not end in 60 s | Only the first step is small |
| Start each read's first scan as it arrives, and queue its slices in order (7559b037) | Sixty queries made a small read wait 3.0 s | The newest starts first, and the one with the fewest turns runs first: 0.8 s |
| Give up a scan whose view has slow columns (7559b037) | Such a view could not be read at all | Those columns are computed in the background |
| Give each function its own time for a row (7559b037) | With a generated filter of very many calls (seed 116), others waited 37 s | The outer call of a large expression answers for all. That seed still takes 12 s, for a reason not yet found |
| Count any function with a text argument as possibly slow | `date_trunc('hour', at)` then lost its shuffle | Constants do not count |

## What the meters did not see

We made the generator's statements against three node processes of one core, and took thread dumps whenever the other clients had waited. Those cores were shared with other work.

| statement | others waited | cause | then |
|---|---|---|---|
| seed 116: a view with `LIKE` over 4,096 characters | 47 s | A constant pattern had a fast kernel of its own, with no meter. We had blamed the size of the expression | 1.5 to 2.4 s |
| 900 columns of `md5` | 14 s | Each call was within its own time. Nothing added them up for the view, a stopped view's other calls went on, and marking a stopped row searched a list of texts | 2.7 to 5.4 s |
| seed 123: 8,192 concatenations in parentheses | 10 s | The parser looked ahead to the end of each parenthesis, in case a field followed. It kept over 300 MB of predictions, and a heap of 512 MB needed a full collection | 2.6 s, in its trial |
| one `LIKE` on a million characters, as a constant | 10 s, and no cancel | It was folded on the session's virtual thread, which held the node's only carrier. `Thread.yield` did not let the others run, and a pause of 1 ms does | 0.2 s |
| a slow `SELECT` whose table is dropped | the work went on for over 30 s | Only the next scan looked for the table | ends with the drop |

The fourth led us to every function whose steps are the product of two lengths. Each now lets the meter look in after about a million steps. A write of one row had no trial, and a logged write
cannot be stopped, so now it has one if it computes with text.

What is left is the price of finding out. A shard spends about 0.2 s of CPU time before it calls an expression slow, a node of one core has three shards, and a cold JIT compiler wants the same core. Less
slack would suspend honest views while the code is still interpreted, which is worse than a wait, so we left it.

## Who waits for whom

At first all tables were one stage, and so all aggregates of tables were another. Work that was slow but allowed, on any table, held up the views of every table.

| change | why |
|---|---|
| A stage for each of the first eight tables | A table's stage has no route, so it is nearly free. Its aggregates then get a route of their own, which is why the number is bounded |
| A stage for each window function and unlimited rank | They are the only operators besides joins for which one row can cost a whole partition |
| A new plan overtakes the stages that it leaves unchanged | With hundreds of users, somebody defines a view during every long correction, and that stopped all views until it ended |
| A definition, and a check of the catalog, wait only for the tables | `\d` and "does not exist" waited for the slowest view |
| A slice that takes 10 ms ends the turn | Turns went by rows, and 4,096 slow rows took seconds |

A stage for each view would isolate them all, and cost a parcel on every link in every epoch for each.

## What stays

The one-off query's quota of cells and pairs is gone: its meter bounds the memory, and it can be stopped at any time. Two guards stay, since a meter cannot do what they do.

| guard | what a meter would do in its place |
|---|---|
| `TextGrowth`, a limit on each value | A logged write or check cannot be abandoned, and a replay must judge it alike on any machine. In a view, one row with a huge `n` in `repeat(x, n)` is an error of that row, where a meter would suspend the view for one bad input |
| a join's fuse | It goes by counts, so every run halts in the same epoch, and the view can keep its last version. A meter's halt keeps none |
