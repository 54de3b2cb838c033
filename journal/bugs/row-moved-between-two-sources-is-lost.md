# A row that moved between two sources of one table was lost

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** Two tables of one Debezium connector fed one table. A transaction deleted a key from one and inserted it into the other. 12 of 20 such rows were missing.

**Cause.** A joint commit has a write for each source, in no order, so the delete often came last.

**Fix.** `SharedKeys` finds the event that the database wrote last, and makes the other sources' rows of that key copies of its row. Leaving those rows out was considered: their shard would not pass their places, and a new reader would apply the delete.

Two transactions were still saved in either order, which a fixer (a model) showed with a stalled source. Now a transaction takes the other source's earlier ones along (`Whereabouts`). It waits until each of that source's partitions has a later event, or is drained both after the transaction was read and 1 s after it was sent.
Only PostgreSQL's places give that order. By clocks, two transactions could wait for each other for ever.

A delete that reaches Kafka later still is dropped by [the rule for old events](second-source-replays-an-old-delete.md). Within one transaction, a row beats another table's delete even if it was inserted first.

**Test.** `SourceFamilyTest.aRowThatMovesBetweenTwoSourcesOfOneTableStays`, `soDoesOneThatMovesInTwoTransactions` and `andOneThatIsInsertedFirstOrWhoseDeleteComesLate`.

**Cost.** A commit with several sources of one table hashes their keys, and parses the events of shared keys again. It was not measured.
A transaction waits up to 2 s for a quiet source of its table, and stalls with a stalled one.

## What is left

`other_source_deletes_a_moved_row`: the row is inserted first, and deleted in a later transaction. The delete has only a key, and a row does not store which source wrote it.

A fixer (a model) tried to widen the rule for old events: a delete leaves any row whose key the other's topic has stored last, however long ago. That kept the moved row, and was taken out again.
A table that is renamed has its inserts in the old topic and its deletes in the new one, and a test of that kept a deleted row. The rule would also read the other's whole topic at each start, and fail once that has lost the insert.
A store of each row's source would end those two faults, but not the first. It was not built.

## Closed

From format 9 on, a Debezium source is its table's only source, and the code and tests above are gone. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
