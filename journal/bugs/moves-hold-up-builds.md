# After a bulk load, the planner's moves run for hours and hold up every build

**How it showed.** With 19.8 million payments on a shard, a new aggregate of the last ten minutes was 1% built after 50 s. The worker spent 70% of its time in lookups of old windows, with no build under way. Seven real machines showed the same while they loaded their history.

**Cause.** The order that puts aggregates [behind a prefilter](../thresholds.md) comes from the first finished epoch of rows. A bulk load had stored 811,008 payments by then, and the table outgrew the move's scan, which was at 47% when the load ended.
A row of such a move costs 15 to 35 µs, since it meets a dozen followed aggregates, each with a cold group. So two scans of 121 million rows take hours. A new view shared that scan's cursor, and the size of its steps.

**Fix.** The true-size benchmark sends its first 30 s of history at the customer's rate, as the customer's cluster got it. The moves then end within 5 s, at 41,000 rows.
