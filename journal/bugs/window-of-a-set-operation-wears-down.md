# A window over `EXCEPT` or `INTERSECT` wears down

**Found by** an independent tester (a model) of views.

**How it showed.** Daily counts over `SELECT day, card FROM pay EXCEPT SELECT day, card FROM pay WHERE refunded` fell from 12 to 6 as the oldest day's rows expired.
After the first fix, a day of a bare `EXCEPT ALL` still lost 55 rows and gained 11. If its right side was grouped, that side left first, and the view showed rows that its query did not give.

**Cause.** These operations are bound as joins, and a window that is joined to a table with a retention does not leave whole. With `ALL`, a rank that numbers equal rows hid the time as well.

**Fix.** `WindowFinder` treats a join of whole rows like a union: a time that both sides compute alike passes. It looks through the numbering, and takes the time of either side of an `INTERSECT`.
With `ALL` there is no aggregate that could leave, so the two ranks carry the windows and drop their partitions. Only views of plan version 8 get them, or a replay would share other operators.
Parts that shift the time differently have one window, which reaches from the first time that gives a key in any part to the last. Their distance counts towards its length, so the horizon's lag stays bounded.

| option for `ALL`, argued and not built | |
|---|---|
| Count equal rows, and repeat each group | One new row would retract and add all its copies |
| Join the result to the distinct left rows | Each operation of a chain would double the plan, also with no retention |

**Test.** `ShortWindowsTest.aWindowOverASetOperationLeavesWhole`. Its first form passed without the fix, since it computed the expected totals after the expiry.
`theGroupsOfAnySetOperationLeaveWhole` has the later cases.

**Cost.** The table keeps its rows for that window too.
