# One run with fast clocks blinds all views that read `now()`

**Found by** an independent tester (a model) of the limits that the manual admitted.

**How it showed.** Two of three nodes ran a year ahead for some seconds. With the clocks right again, even a new view of the last hour stayed empty, with no error.

**Cause.** The logged time of versions never went back.

**Fix.** While most clocks say that the time is over a minute ahead, `FutureViews` suspends the views that read it. The clocks may be the wrong side, so the time stays, and the views are rebuilt once the two agree.
A statement that builds such a view meanwhile starts the time anew, after all running ones have been suspended. So the time never falls by itself, or within a query version or a subscription. A query sees an earlier `version_time()` after that statement.

| option | result |
|---|---|
| Set the time back under running views (commit bf2a97b7) | Undone: it is promised never to fall, and `TimedViewsTest` checks that |
| Start anew and rebuild with no statement | Argued. Most nodes starting in 1970 would take the time there |
| Keep the time from leaping | Argued. A start with fast clocks looks like one after a long stop |

**A second fix.** The bound was at first a day, so clocks that had been 12 hours fast still blinded the views for 12 hours. It is now a minute, from level 9 on. From 10 s on, [fresh reads are held back](../views-wait-for-a-confirmed-time.md), which needs no rebuild.
The lead must show in four epochs in a row, since after a pause one epoch's clocks may be old.

**What is left.** The new start makes `version_time()` fall. No fix can keep both a rising time and a lag of seconds once a future time has been shown.

**Test.** `WrongClocksTest.viewsWhoseTimeIsFarAheadOfMostClocksAreSuspendedUntilItIsNot` and `viewsWhoseTimeIsALittleAheadGiveNoFreshRowsUntilTheClocksHaveCaughtUp`.
`TimedViewsTest.theTimeIgnoresOneWrongClockAndNeverFalls` had required the empty view, and now requires `55000`.

**Cost.** A new kind of record. If most clocks are over a minute slow, such views give `55000` and their subscribers need a new snapshot, where they used to stand still.
