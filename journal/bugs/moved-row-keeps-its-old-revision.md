# A row that moved to another source with a lower revision kept its old values

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** Two sources fed a table with a revision column. One transaction deleted a row at revision 5 from one of PostgreSQL's tables, and inserted it into the other at revision 1. The deleted row stayed for good. The release lost the row instead.

**Cause.** The writes of a commit have no order, so `SharedKeys` turns the losing source's rows into copies of the winner. That took the delete away, and the winner lost to revision 5.
With no transaction metadata, or a late delete, the new row was saved first, and lost. `RivalSources` then withdrew the delete, since the other source had passed a row of that key.

**Fix.** Where a row beats a tombstone, the losing delete stays, and the copy follows it in the same write. Either order of the two writes then ends with the winner.

For a withdrawn delete, `OutrankedRows` reads the stored row. If its revision is above all that the other sources have left for the key, the event deletes that revision and stores their row, in one write. That row is made again from their topics, with any later updates.
If it cannot be made, the source stalls, and says what to do. That is so if the events lack a large value, if the delete's own record stores another key, or if the rows of one batch would take over a sixteenth of the heap.

To store the other's row after every withdrawn delete was weighed. It needs no read, but would rewrite rows that are right, in all of a new source's backlog.

**Test.** `SourceFamilyTest.aRowThatMovesInOneTransactionMayBeginAtALowerRevision` and `soMayOneWhoseDeleteComesLate`. Each failed without its fix. The tester's script passes.
So did one run of 3,000 random moves and updates with random revisions, through a real connector with no metadata.

**Cost.** One more row in the commit for each such delete. In a table with a revision column, withdrawn deletes cost a read of their keys, and lost rows another read of the other's topic. Neither was measured.

## What is left

This is known only from reading the code. With metadata, a delete may come so late that the other source has stopped waiting for it. If that source saves another event of the key between this one's look at its topic and the write, the row that is stored again is out of date.
A row at a revision above the deleted one is safe. With no metadata the sources take turns, so that cannot happen on one node.
