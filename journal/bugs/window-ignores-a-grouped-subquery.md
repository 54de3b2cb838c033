# A window ignores a grouped subquery

**Found by** an independent tester (a model) of the fixes to SQL.

**How it showed.** `count(*) OVER (PARTITION BY (SELECT max(y) FROM b))` under a `ROLLUP` of that subquery gave 2 for both rows. PostgreSQL 18 gives 1.

**Cause.** By reading, `SelectBinder.separateUncorrelatedKeys` gives the key's symbol to the select list and `ORDER BY`, but not to the keys of windows.

**Fix.** Open. None was tried.

**Test.** `window_ignores_a_grouped_subquery`, which is expected to fail.

**Cost.** None yet.
