# A restart passed a second snapshot, and a first one of two tables was taken for a second

Found by an independent tester (a model) of the clients and connectors, in the fix that stalls at snapshots.

**How it showed.** A source stalled at a second snapshot of one row, and ran on after a restart, with a deleted row left. With two tables routed to one topic it stalled in the first snapshot, and its advice to empty the table lost half the rows.

**Cause.** What came before a snapshot's row was known only in the reader's memory. And each table of a snapshot has its own first and last mark.

**Fix.** A reader takes that from the last record, which it reads again anyway. Rows that PostgreSQL gave in one transaction are one snapshot. The advice to empty the table is only for a snapshot of all its rows.

**Test.** `DebeziumTest.anotherSnapshotOfOneRowStallsAndAdvisesNoEmptyingThatWouldLoseRows` and `SnapshotMarkTest`.

**Cost and what else was tried.** Routed tables of a database that names no transaction still stall, once for each table. The tester's script then showed a stalled source as `running` between its tries, whenever its first poll was empty. Now it counts as stalled until it has passed a record or has none left.
