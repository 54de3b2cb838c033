# Good grouped statements were refused

Found by an independent tester (a model) of the fixes to SQL and to values.

**How it showed.** `rank() OVER (ORDER BY f(x)) ... GROUP BY f(x)` and `grouping(f(x))` got `42803` for a subquery or a function that reads a table. So did `SELECT unnest(tags) FROM t GROUP BY id`.

**Cause.** Windows and `GROUPING` did not share the repeated subqueries of their `SELECT`. The arguments of a series were not among the columns that a grouped primary key decides.

**Fix.** They share them, and those arguments count.

**Test.** Four lines of `scripts.sql`.

**Cost.** None.
