# An event time with a precision expires early

**Found by** an independent tester (a model) of sources.

**How it showed.** Rows that a session in Phoenix dated by `now()` left a table of UTC 7 hours early, if the column was a `TIMESTAMP(3)`.

**Cause.** `LocalEventTime` compared the whole type with `TIMESTAMP`, so nothing was converted to the table's zone.

**Fix.** It compares the kind. The other such comparisons are of expressions, whose types have no precision.

**Test.** `EventTimeZonesTest.aPrecisionMakesNoDifference`.

**Cost.** None.
