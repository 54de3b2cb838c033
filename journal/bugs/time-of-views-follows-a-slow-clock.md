# The time of views follows a slow clock after a restart

**Found by** the author of [the fix for one wrong clock](one-wrong-clock-misdates-rows.md), by reading.

**How it showed.** In the simulator, with one of four clocks slow and another node down, views that read `now()` stood still once the first shard's owner had restarted.

**Cause.** Only that node logged the time, and it had seen no agreement to count on from.

**Fix.** Any node that can count on logs the time, once that lags by over 2 s. A node that has seen no agreement goes by the logged time: a bound before it comes from a slow clock, so it counts on from the other bound.
It does so only within a day of the logged time, which bounds the harm of a second, fast clock.

**A second fix.** If the slow clock was past the logged time too, or there was none, nothing contradicted it, and the earlier bound still held. Now no node logs such a time, and [the views count as stale](../views-wait-for-a-confirmed-time.md).
A majority of just the nodes that are up would do for one wrong clock. But two fast ones of five could then move a time that never falls.

**Test.** `WrongClocksTest.oneNodeThatHasSeenTheClocksAgreeKeepsTheTimeOfViews`, `theLoggedTimeOfViewsExposesASlowClockAfterAllNodesHaveRestarted` and `viewsAreNotFreshWhileNoNodeCanTellWhichClockIsWrong`.

**Cost.** While only other nodes can count on, the time moves every 3 s. While none can, fresh reads of those views fail, also if the wrong clock is fast.
