# On a node with a wrong clock, `now()` runs backwards, and updates are dropped

**Found by** an independent tester (a model) of the fixes for wrong clocks. Those fixes caused it, and no release has it.

**How it showed.** One clock of three was 20 s off. A session there repeated `UPDATE ... SET at = now()`, with `at` as the revision. 139 of 159 updates changed nothing.

**Cause.** A wrong clock was replaced by the cluster's lower bound, which each epoch set back to a whole second.

**Fix.** The node shifts its own clock, and keeps that shift until the result leaves the bounds. The tester advised a bound that never falls. But horizons use that bound too, and would have run ahead after most clocks stepped back.

**Test.** `AgreedTimeTest`, seen to fail, also for a clock that is half a second slow.

**Cost.** None.
