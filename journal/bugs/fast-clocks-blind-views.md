# One run with fast clocks blinds all views that read `now()`

**Found by** an independent tester (a model) of the limits that the manual admitted.

**How it showed.** Two of three nodes ran a year ahead for some seconds. With the clocks right again, even a new view of the last hour stayed empty, with no error.

**Cause.** The logged time of versions never went back.

**Fix.** While most clocks say that the time is over a day ahead, `FutureViews` suspends the views that read it. The clocks may be the wrong side, so the time stays, and the views are rebuilt once the two agree.
A statement that builds such a view meanwhile starts the time anew, after all running ones have been suspended. So the time never falls by itself, or within a query version or a subscription. A query sees an earlier `version_time()` after that statement.

| option | result |
|---|---|
| Set the time back under running views (commit bf2a97b7) | Undone: it is promised never to fall, and `TimedViewsTest` checks that |
| Start anew and rebuild with no statement | Argued. Most nodes starting in 1970 would take the time there |
| Keep the time from leaping | Argued. A start with fast clocks looks like one after a long stop |

**What is left.** A time that is ahead by up to a day stands still until the true time has caught up, as the manual has always said and that test requires: the known issue `fast_clocks_blind_views`.
The new start breaks the promise that the time never falls: `definition_sets_the_time_back`. No fix can keep both that promise and a lag of seconds once a future time has been shown.

**Test.** `WrongClocksTest.viewsWhoseTimeIsFarAheadOfMostClocksAreSuspendedUntilItIsNot`. The tester's script passed too.

**Cost.** A new kind of record. If most clocks are over a day slow, such views give `55000` and their subscribers need a new snapshot, where they used to stand still.
