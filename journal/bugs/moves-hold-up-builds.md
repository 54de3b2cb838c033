# After a bulk load, the planner's moves run for hours and hold up every build

**How it showed.** With 19.8 million payments on a shard, a new aggregate of the last ten minutes was 1% built after 50 s. The worker spent 70% of its time in lookups of old windows, with no build under way. Seven real machines showed the same while they loaded their history.

**Cause.** The order that puts aggregates [behind a prefilter](../thresholds.md) comes from the first finished epoch of rows. A bulk load had stored 811,008 payments by then, and the table outgrew the move's scan, which was at 47% when the load ended.
A row of such a move costs 15 to 35 µs, since it meets a dozen followed aggregates, each with a cold group. So two scans of 121 million rows take hours. A new view shared that scan's cursor, and the size of its steps.

**Fix.** The true-size benchmark sends its first 30 s of history at the customer's rate, as the customer's cluster got it. The moves then end within 5 s, at 41,000 rows.
A user can load in bulk too, or a key can turn hot in the sixth hour. So the engine changed in two ways:

- A long move gives way to the builds that do not need it. They get cursors of their own, which a join's feeds now may have too, and the move takes 256 rows in a step.
- Alone, its steps may shrink to that size. They used to stop at 4,096 rows, which took 130 to 160 ms of CPU time, whatever the budget said.

| option | |
|---|---|
| Stop the move while any view is built | The customer changes a view each second, so it would never end. Only argued |
| Make each step as large as what the table has gained | A step is bounded by memory to 177,000 rows, and the load brought a million in that time. Only argued |
| Fold a row's retraction with its new copy before the aggregate looks its group up | It would spare about half of the first scan, and nothing of the second. Not built |

**Test.** `BackfillPacerTest` has the precedence, and the random tests of the plan now send joins' feeds ahead too. These are seconds on three nodes of one core each, after a bulk load and with two moves under way, in one run each on a busy machine. The second had its answers checked, and they were right.

| | payments | `since` | `filter` | `aggregate` | `join` | `where` |
|---|---|---|---|---|---|---|
| before | 19.8 million | over 50 | over 50 | | | |
| now | 7.1 million | 1.6 | 2.4 | 3.4 | 7.6 | 6.1 |

**Left.** The moves still take their hours, and no system table shows them. A view that needs a moving operator, or reads a join that is being scanned for a move, goes at the move's pace. Builds that leave a move together stay together, so `beside` took 21 s.
