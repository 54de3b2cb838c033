# A new view over a join with a hot key stops every node

**Found by** an independent tester (a model) of the dataflow, and by one of the known issues.

**How it showed.** One merchant had 90% of 9 million payments. A new view over their shared join ran all nodes out of heap, also in their replays.

**Cause.** A shared join is scanned by its key, so one step sent all rows of the hot one, with no bound.

**Fix.** The step meets [one bound on every pass](../floods-and-rebuilds.md). The build then starts over with a join of its own, whose small side is filled first.

**Tests.** `FloodTest.aBuildOverOneHotKeyGetsAJoinOfItsOwnAndTheOtherViewsGoOn`, `PlanVersionsTest.anOlderJoinIsSharedAgainOnceItsTwinHasGoneAsItIsAfterARecap`.

**Cost.** Such a view stores the join's rows once more.
