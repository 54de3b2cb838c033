# A view is suspended for pairs that its own filter rules out

**Found by** an independent tester (a model).

**How it showed.** `a LEFT JOIN s ON a.id < s.id + 1 WHERE a.id < 2` answered as a query. As a view it paired all 100,000 rows of `a`, and was suspended.

**Cause.** The binder left the filters of a join with no equality to the planner, which moves those that stand right above it. `s.id + 1` can fail, so a projection that carries errors came in between.

**Fix.** The binder moves filters down to such a join, as it does to any other that multiplies. Old plans are replayed as they were.

**Tests.** `RunawayTest.aFilterGoesBelowALeftJoinWhoseConditionMayFail`, which fails without the fix.

**Cost.** All filters of such a view move down, so it may share less.
