# ROLLUP blanked another use of a subquery

Found by an independent tester (a model) of the fixes to SQL and to values.

**How it showed.** In `SELECT (SELECT max(id) FROM pay), (SELECT max(id) FROM pay) + 1 ... GROUP BY ROLLUP (1)`, the total had NULL in both columns. PostgreSQL 15 and 5074c773 compute the second.

**Cause.** Repeated subqueries share a symbol, which the grouping set blanked.

**Fix.** Under grouping sets, a key that reads only uncorrelated subqueries has a symbol of its own. Its output, `GROUPING` and a whole term of `ORDER BY` use that.

The first fix missed `IN`, `ANY` and `ALL`. They count as uncorrelated if their left side is the same for all rows too.

**Test.** Seven lines of `scripts.sql`. A first form sorted such a key in descending order, for which PostgreSQL 15 put the NULL last. Dunlin does not follow that.

**Cost.** None.
