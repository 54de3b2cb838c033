# Keeping an order made rows too large

Found by an independent tester (a model) of the fixes to arrays and series, before their release.

**How it showed.** Three kinds of query that had worked gave `54000`: `jsonb_agg` of one document of 180 kB, a constant series beside 2,000 keyless rows with an unread text of 4 kB, and an `unnest` with 1.8 million rows on a heap of 256 MB.

**Cause.** Aggregates broke ties by a document's sort digits, which are many times as long as it is. A constant series or a `LATERAL` subquery kept each row's copies together by sorting on all its texts. A series in the select list was sorted even under `ORDER BY NULL::int`.

**Fix.** Without `DISTINCT`, documents and arrays break ties by their own text. Each item of `FROM` gets a digest of its long values before it is joined. `ORDER BY NULL::int` covers the select list.

**Test.** `UnaskedOrderTest`.

**Cost and what else was tried.** A series over a table is still sorted in memory unless the query declines that, and `DISTINCT` still needs a document's sort digits. One digest over the whole product would have fixed the order of its joins. Comparing the constant series with PostgreSQL failed, since that puts the series on the outer side, so the test states the documented order.
