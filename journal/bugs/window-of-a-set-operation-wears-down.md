# A window over `EXCEPT` or `INTERSECT` wears down

**Found by** an independent tester (a model) of views.

**How it showed.** Daily counts over `SELECT day, card FROM pay EXCEPT SELECT day, card FROM pay WHERE refunded` fell from 12 to 6 as the oldest day's rows expired.

**Cause.** These operations are bound as joins, and a window that is joined to a table with a retention does not leave whole. With `ALL`, a rank that numbers equal rows hid the time as well.

**Fix.** `WindowFinder` treats a join of whole rows like a union: a time that both sides compute alike passes. It looks through the numbering, and takes the time of either side of an `INTERSECT`.
Parts that shift the time differently still have no common window. The horizon would have to lag by their distance, which has no bound.

**Test.** `ShortWindowsTest.aWindowOverASetOperationLeavesWhole`. Its first form passed without the fix, since it computed the expected totals after the expiry.

**Cost.** The table keeps its rows for that window too.
