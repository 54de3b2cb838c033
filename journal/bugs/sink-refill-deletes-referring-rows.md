# A sink's refill deleted other tables' rows

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** One row of a view was in error for a moment. `ON DELETE CASCADE` then destroyed the notes on all rows.

**Cause.** Each snapshot began by deleting all the table's rows.

**Fix.** `Refill` loads the snapshot into a temporary table, and writes the difference. Rows that swap unique values are still deleted and inserted, but only if no other table's row refers to them.

**Test.** `SinksBeyondKafkaTest.aRefillLeavesTheRowsThatOtherTablesReferTo`.

**Cost.** A refill needs the right to make temporary tables, and room there for a copy and two sorts.
