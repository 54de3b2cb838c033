# A shadow's meter can suspend views that their owner runs well

**Found by** reading the code (a model). It was not shown on nodes.

**How it showed.** It did not.

**Cause.** A shadow told its node's owned shards of what it had stopped. And it started over only for halts of operators that views are read from.

**Fix.** A shadow tells nobody, and starts over after any halt or stop.

**Tests.** `PlanVersionsTest.aShadowReportsATargetThatItHasStopped` covers the second half.

**Cost.** None.
