# The oldest window of a new view over a pre-aggregated join lacks rows

**Found by** the author (a model) of [the change that left it](../windows-outlast-the-retention.md), by reading. A fixer (a model) then showed it on real nodes. **It is still open.**

**How it showed.** A join had totals by 8 hours. A later view of daily totals counted 16 rows in its oldest day, and its query 20. The four rows had passed the retention, and were still in the table.

**Cause.** The join keeps one row for each bin, and drops that whole once the horizon has entered the bin.

**The attempt, which was not kept.** `RowLifetimes.of` gave a join with rounded times no lifetime, so that it took a retraction for each expired row. A simulated case like the one above then passed.
But two cases of `PreaggregationTest` failed. `expiredSalesAreNotSentToTheJoin` requires what the manual says, that such expiry is nearly free. `aWindowThatHasJustBecomeShortHasItsRowsAfterTheHorizon` got other changes than its oracle, and the reason was not found.
One short run of `hour-six` on each build, with 600 views at 6,000 events/s on four cores, had right answers. Both were still warming up, so they say nothing of the cost.

| option, argued and not built | |
|---|---|
| Exact times for a join that gains a longer window | It loses its pre-aggregation for good |
| Keep the horizon at the bounds of bins | A bin's rows would leave in one version |
| Send the horizon's bin again before the new view is filled | It looks right, and costs nothing between definitions. But a move of a join's side assumes that both stores get the same rows |

**Test.** The known issue `oldest_window_of_a_join_lacks_rows`.
