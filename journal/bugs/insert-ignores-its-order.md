# `INSERT ... ORDER BY ... DO NOTHING` kept the wrong row

Found by an independent tester (a model) of users, grants and SQL.

**How it showed.** The row with the least values was saved, and not the first.

**Cause.** The binder dropped the order, and gave none to a `VALUES` with a subquery.

**Fix.** The order is kept wherever it picks among the rows of a key: with `ON CONFLICT`, or a revision column.

**Test.** `SavedValuesTest.theFirstRowInAQuerysOrderWinsItsKey`, beside PostgreSQL.

**Cost and what else was tried.** Those statements now sort. Not measured.
