# DISTINCT ON lost the rows of a series

**How it showed.** `SELECT DISTINCT ON (card) card, generate_series(1, months) FROM plans ORDER BY card, id DESC` gave one row for a card, where PostgreSQL gives one for each month.

**Cause.** The series was always expanded first. PostgreSQL puts it off until after its sort and `DISTINCT ON`, if there is an `ORDER BY` and no key of either reads the series.

**Fix.** `SelectBinder` follows that rule. A series also keeps its own order within each sorted row, which decides what a `LIMIT` cuts.

**Test.** The last lines of `queries.sql`, against PostgreSQL.
