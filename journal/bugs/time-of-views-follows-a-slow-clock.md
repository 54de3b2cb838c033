# The time of views follows a slow clock after a restart

**Found by** the author of [the fix for one wrong clock](one-wrong-clock-misdates-rows.md), by reading.

**How it showed.** In the simulator, with one of four clocks slow and another node down, views that read `now()` stood still once the first shard's owner had restarted.

**Cause.** Only that node logged the time, and it had seen no agreement to count on from.

**Fix.** Any node that can count on logs the time, once that lags by over 2 s. If every node has restarted since the clocks last agreed, nothing says whether the odd clock is slow or the others are fast, so the earlier bound still holds.

**Test.** `WrongClocksTest.oneNodeThatHasSeenTheClocksAgreeKeepsTheTimeOfViews`.

**Cost.** In that state the time moves every 3 s.
