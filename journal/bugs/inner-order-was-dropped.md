# An inner ORDER BY was dropped

**How it showed.** `SELECT * FROM ranked LIMIT 3`, over a view sorted by `amount DESC`, gave the three smallest amounts. So did a standing view of that query.
`DISTINCT ON`, `string_agg` and `OVER ()` over a sorted subquery went by the rows' values too. `string_agg` over `generate_series(1, 12)` gave `1,10,11,12,2`.

**Cause.** A subquery became a `Rel`, which has no order. `Block.settled` kept the keys only to rank for a `LIMIT` of the same level.

**Fix.** A `DerivedTable` carries its sort keys as extra columns, and `SortOrder` passes from `FROM` through each step of a `SELECT`. A materialized view stores those columns too.
[The design](../inner-order.md) has the options.

**Test.** `InnerOrderTest` compares 13 readers of 4 sorted queries with PostgreSQL, as `WITH` queries, plain views and materialized views, read once and standing. `InnerOrderForm` adds such shapes to the random queries.
