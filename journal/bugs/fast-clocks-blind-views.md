# One run with fast clocks blinds all views that read `now()`

**Found by** an independent tester (a model) of the limits that the manual admitted.

**How it showed.** Two of three nodes ran a year ahead for some seconds. With the clocks right again, even a new view of the last hour stayed empty, with no error.

**Cause.** The logged time of versions never went back.

**Fix.** When a majority says that it is over a minute ahead, and the clocks are not in doubt, a `Clock` record of a new kind sets it back. The operators already followed bounds that fall, so views change in one version, with no rebuild. A new view waits for that record.
Suspending the views would have kept the time from falling, but left them useless for a year.

**Test.** `WrongClocksTest.theTimeOfViewsReturnsOnceMostClocksAreNoLongerAhead`.

**Cost.** A majority of clocks that jumps back now takes the views with it, since nothing tells that from a correction. They return when the clocks do.
