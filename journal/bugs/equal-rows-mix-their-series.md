# Equal rows mixed their series

Found by the author (a model) of the fix to the order of series, and confirmed with a script.

**How it showed.** With `{c,a,b}` in two rows, `SELECT unnest(stops) FROM (SELECT stops FROM routes) r` gave c, c, a, a, b, b.

**Cause.** The order was by the row's values and then the place in the series. Equal rows tie in the first.

**Fix.** Unless the rows are proved unique, a rank numbers equal ones before the series or `LATERAL` subquery. `CopyNumbers` recognises it: filters and the choice of columns pass below it, and it is removed if nothing reads the order.

**Test.** Six lines of `orders.sql`, and `UnaskedOrderTest`, which were seen to fail.

**Cost.** A query that reads such an order ranks its input rows, and a view stores them for that. Numbering only on demand, after the series, was considered: a later join multiplies the rows, which then cannot be told from equal ones.
