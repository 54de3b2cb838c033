# The oldest window of a new view over a pre-aggregated join lacked rows

**Found by** the author (a model) of [the change that left it](../windows-outlast-the-retention.md), by reading. A fixer (a model) then showed it on real nodes.

**How it showed.** A join had totals by 8 hours. A later view of daily totals counted 16 rows in its oldest day, and its query 20. The four rows had passed the retention, and were still in the table.

**Cause.** The join keeps one row for each bin, dated by the bin's start, and so drops the bin once the horizon has entered it.

**Fix.** If a reader keeps the window that holds the horizon, the join's side is sent again, and that one bin is dated by the horizon. [The design](../refilling-the-horizons-bin.md) has the options that lost.

**What is left.** A view of format 8 that lacks such rows gets them only when its join gains a reader. Otherwise its oldest window leaves as usual, within a quarter of the retention.

**Test.** `PreaggregationTest.theOldestWindowOfANewViewHasAllRowsOfTheTable` compares every version while views come and go. `ShortWindowsTest.theOldestWindowOfANewViewOverAJoinHasAllRowsOfTheTable` adds corrections and cold starts.
