# asyncpg's cursor missed the rows that its transaction then deleted

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** `conn.cursor(...)`, a `DELETE` and a fetch gave no rows and no error. PostgreSQL gives the rows.

**Cause.** PostgreSQL takes a query's snapshot at `Bind`. A portal here read at its first `Execute`.

**Fix.** Before a session runs anything but a query or the end of a transaction, it starts the queries that it has bound. An error of one waits for its `Execute`.

**Test.** `WireTest.aBoundQueryDoesNotSeeTheWritesThatFollowIt`.

**Cost and what else was tried.** None unless such a query exists. Reading at `Bind` would run queries that a driver binds only to describe them. Such a query may still see what others commit before it starts.
