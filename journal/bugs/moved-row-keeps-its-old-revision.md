# A row that moved to another source with a lower revision kept its old values

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** Two sources fed a table with a revision column. One transaction deleted a row at revision 5 from one of PostgreSQL's tables, and inserted it into the other at revision 1. The deleted row stayed for good. The release lost the row instead.

**Cause.** The writes of a commit have no order, so `SharedKeys` turns the losing source's rows into copies of the winner. That took the delete away, and the winner lost to revision 5.

**Fix.** Where a row beats a tombstone, the losing delete stays, and the copy follows it in the same write. Either order of the two writes then ends with the winner.

**Test.** `SourceFamilyTest.aRowThatMovesInOneTransactionMayBeginAtALowerRevision`. It failed without the fix. The tester's script passes with it.

**Cost.** One more row in the commit for each such delete.
