# After `DROP COLUMN`, `COPY table (columns) TO` exports other columns

**Found by** an independent tester (a model) of the clients.

**How it showed.** `COPY pay (id, amount)` gave the fee. A list that reached the last column gave `XX000`, so `pg_dump --table` failed.

**Cause.** The names were looked up among the stored columns, and their places among the shown ones.

**Fix.** Both use the shown columns.

**Test.** `DroppedColumnsTest`, seen to fail.

**Cost.** None.
