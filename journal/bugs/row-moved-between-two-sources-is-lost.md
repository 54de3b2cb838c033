# A row that moved between two sources of one table was lost

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** Two tables of one Debezium connector fed one table. A transaction deleted a key from one and inserted it into the other. 12 of 20 such rows were missing.

**Cause.** A joint commit has a write for each source, in no order, so the delete often came last.

**Fix.** `SharedKeys` finds the event that the database wrote last, and makes the other sources' rows of that key copies of its row. Leaving those rows out was considered: their shard would not pass their places, and a new reader would apply the delete.
Two separate transactions that share no partition are still saved in either order.

**Test.** `SourceFamilyTest.aRowThatMovesBetweenTwoSourcesOfOneTableStays`.

**Cost.** A commit with several sources of one table hashes their keys, and parses the events of shared keys again. It was not measured.
