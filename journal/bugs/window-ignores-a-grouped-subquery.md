# A window ignored a grouped subquery

**Found by** an independent tester (a model) of the fixes to SQL.

**How it showed.** `count(*) OVER (PARTITION BY (SELECT max(y) FROM b))` under a `ROLLUP` of that subquery gave 2 for both rows. PostgreSQL gives 1.

**Cause.** `SelectBinder.separateUncorrelatedKeys` gave the key's symbol to the select list and `ORDER BY`, but not to the keys of windows. `QUALIFY` had the same fault: an output that it named was never NULL, also if it was the second of two equal keys.

**Fix.** Once all calls are bound, `Windows.changeKeys` gives that symbol to the windows' keys, and to the edges of `RANGE` frames. `QUALIFY` is bound again.

**Test.** Two lines of `scripts.sql`, and `PlanShapeTest.qualifySeesTheOutputsThatAGroupingSetLeavesOut`, which were seen to fail. The lines sort no such key with `DESC`, since PostgreSQL 15 then skips its sort. There Dunlin agrees with PostgreSQL 18.

**Cost.** None.
