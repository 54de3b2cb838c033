# A subquery that was written twice was taken for two values

Found by an independent tester (a model) of reporting queries.

**How it showed.** `SELECT town_of(shop), count(*) ... GROUP BY town_of(shop)` gave `42803` if the function read a table. With `DISTINCT`, that `ORDER BY` gave `42P10`.

**Cause.** Each subquery or such call got a new symbol.

**Fix.** The select list, `GROUP BY`, `HAVING`, `DISTINCT ON` and `ORDER BY` of one `SELECT` share one symbol for the same tokens, or the same function and arguments.

**Test.** `scripts.sql`, which was seen to fail.

**Cost.** None is known. Two subqueries that differ in their tokens, as by a table's name before a column, still count as two.
