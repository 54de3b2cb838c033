# A row that moved to another source with a lower revision kept its old values

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** Two sources fed a table with a revision column. One transaction deleted a row at revision 5 from one of PostgreSQL's tables, and inserted it into the other at revision 1. The deleted row stayed for good. The release lost the row instead.

**Cause.** The writes of a commit have no order, so `SharedKeys` turns the losing source's rows into copies of the winner. That took the delete away, and the winner lost to revision 5.

**Fix.** Where a row beats a tombstone, the losing delete stays, and the copy follows it in the same write. Either order of the two writes then ends with the winner.

**Test.** `SourceFamilyTest.aRowThatMovesInOneTransactionMayBeginAtALowerRevision`. It failed without the fix. The tester's script passes with it.

**Cost.** One more row in the commit for each such delete.

## What is left

`moved_row_loses_to_a_late_delete`: with no transaction metadata, or a late delete, the new row is saved first, and loses to the higher revision. `RivalSources` then withdraws the delete, since the other source has passed a row of that key. If an update overtakes the old revision, it takes the old row's large values.

A fixer (a model) built a repair. For a withdrawn delete it read the stored row. If that outranked all that the other sources had left, the event deleted it, and stored their row again from their topics. Its test passed, and so did 3,000 random moves through a real connector.
It was undone, since a second independent tester (a model) showed three faults of it:

- It could not tell the deleted row from a user's correction with a higher revision. A new source's old delete wiped such a confirmed write, which is worse than the bug. `fixed/test_old_delete_undoes_a_correction.py` shows that.
- It stalled where no row had lost: `fixed/test_superseded_delete_stalls_a_new_source.py`.
- It stalled at a bulk move of wide rows.

Asking the source's own topic for the deleted revision would still wipe a correction that has that number by chance. A safe repair must know which source wrote the stored row.

## Closed

From format 9 on, a Debezium source is its table's only source, and the code and tests above are gone. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
