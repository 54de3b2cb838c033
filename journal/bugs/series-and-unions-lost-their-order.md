# `unnest` and `UNION ALL` lost their order once a table was read

Found by two independent testers (models): one compared answers with PostgreSQL, and one tried other systems' bug reports.

**How it showed.** `unnest(stops)` gave `{Oslo,Bergen,Alta}` sorted, and `ON CONFLICT DO NOTHING` saved Alta. `string_agg` over the arrays `c, a, b` and `z, x, y` gave `czaxby`.
`SELECT daily FROM own_limits UNION ALL SELECT 0 LIMIT 1` gave the fallback.

**Cause.** There were three shortcuts. A query dropped an unwritten order if it read a table, in case its result was too large to sort. A series kept rows apart only if they had an order already.
And `UNION ALL` numbered its parts only if one had an `ORDER BY`.

**Fix.** All three are gone. The first guarded almost nothing, since only a union of filtered tables can spill to disk, and a series is made in memory anyway.
Such a union is still not sorted, unless it is cut or feeds `ON CONFLICT DO NOTHING`. Its parts are read in turn, and a small result is tidied part by part.

A series sorts first by `RowIdentity`: the primary keys, or else the columns. Sorting by every column, as was done for ordered input, copies the array into the sort text of each of its elements. So long values count by one hash.

**Test.** `orders.sql` in `AgainstPostgresTest`, whose queries were seen to fail.

**Cost.** A result with a series, a window function or `DISTINCT ON` is sorted at any size, and holds its sort columns. `INSERT ... UNION ALL ... ON CONFLICT DO NOTHING` must fit in memory, unless it is written over a subquery with `ORDER BY NULL::int`.

**Left.** The parts of a `UNION ALL` that is so large that it spills still come mixed.
