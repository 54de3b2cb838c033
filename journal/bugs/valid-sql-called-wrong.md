# Valid statements got the errors of a mistake

Found by an independent tester (a model) of SQL's answers.

**How it showed.** An outer query's aggregate in a subquery's `WHERE`, a row compared with a subquery, `ON CONFLICT (id) WHERE`, `extract(julian ...)`, `interval '1:02.5'`, `quote_nullable`, and a key's columns beside a `ROLLUP`.

**Cause.** None was built, and each fell into a general error.

**Fix.** The last now gives PostgreSQL's rows. The others are refused by name, with `0A000`.

**Test.** `unsupported.sql` and `queries.sql`.

**Cost and what else was tried.** A view whose filter stays above a left join with no key is still suspended, where the one-off query is right.
