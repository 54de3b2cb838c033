# A table from `CREATE TABLE AS` still rounded its writes after a `UNION`

Found by `RandomStatementsTest`, on its first run.

**How it showed.** The table of `SELECT i::numeric(5, 1) ... UNION SELECT c`, for a `NUMERIC(4, 1)`, saved 3.1 for 3.14159. PostgreSQL gives it a plain `NUMERIC`.

**Cause.** The first fix took every cast in the plan for a written one if its target type stood anywhere in the text. The union had widened `c` to just that type.

**Fix.** The binder notes each written cast with both of its types, or with the constant that it gave.

**Test.** `RandomStatementsTest.tablesMadeFromQueriesKeepLaterValues`.

**Cost and what is left.** None. A widening is still taken for written if the same statement also writes that very cast, from the same type. The column then has that declared precision.
