# A window of a rounded time, or of a strict function, wears down

**Found by** an independent tester (a model) of views.

**How it showed.** The oldest day of `date_bin('1 day', at::timestamp(0), ...)` fell from 24 to 12 by expiry. So did a day that a `STRICT` function computed.

**Cause.** `EventTime.through` followed neither the rounding nor the function's test for NULL.

**Fix.** It follows both. Another argument may be NULL at any time, so the group of NULL has rows of all times. Such aggregates therefore still get retractions, and drop those of windows that have left.

**Test.** A case of `ShortWindowsTest`, and its `aWindowOfAStrictFunctionLeavesWholeAndItsNullGroupShrinks`.

**Cost.** The table keeps its rows for that window too.
