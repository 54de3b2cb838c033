# `ON CONFLICT DO NOTHING` keeps a later row of `VALUES` or a series

**Found by** an independent tester (a model) of the clients.

**How it showed.** `INSERT ... SELECT` from `VALUES` or `generate_series` kept the lowest of the rows with one key, where PostgreSQL keeps the first. `generate_series(5, 1, -1) LIMIT 2` gave 1 and 2.

**Cause.** A small answer with no `ORDER BY` is sorted by its values, so that it reads the same every time. A named `INSERT` sorts any.

**Fix.** Rows that come only from `VALUES` and series, through filters, expressions and `UNION ALL`, keep their order. System tables are bound as `VALUES`, so their rows are now sorted as they are bound.

**A regression.** An independent tester (a model) of this fix found that `ORDER BY 1` in a subquery of `VALUES` no longer showed. Such an order is dropped, and the sort by values had stood in for it. A statement that drops one is now sorted by values as before.

**Test.** `RequestsTest.rowsOfValuesAndSeriesAreInsertedInTheirOrder`.

**Cost.** The repeat of such a named write from before the upgrade may have its rows in another order. It then gets the first answer and adds no row, like any whose query gives other rows.

**Left as it is.** After a join or a grouping PostgreSQL's order depends on its plan, so there is none to match.
