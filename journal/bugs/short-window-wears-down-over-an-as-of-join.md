# A short window wears down over an as-of join, or after a shift in a zone

**Found by** an independent tester (a model) of views and expiry.

**How it showed.** Daily totals over an `ASOF JOIN` fell from 1,202 to 600 by expiry. So did weeks from Sunday in New York, and days above a correlated aggregate.

**Cause.** The time was followed through the operators. An as-of join and a correlated subquery feed the left rows to both sides, which looked like a join of two inputs that expire. A shift by a zone's day can swap two times, so the analysis gave up on it.

**Fix.** Windows are found in the query as written. A shift that can swap times, also one by months, gets bounds that allow for that.

**Test.** `ShortWindowsTest.aWindowKeepsItsTotalWhileAnyOfItsRowsIsWithinTheRetention`.

**Cost.** None.
