# A row that moved between two sources took the deleted row's large value

**Found by** an independent tester (a model) of the fixes to Debezium sources.

**How it showed.** One transaction deleted a key at revision 5 from one table, inserted it into another at revision 1, and updated it there. The update left out a large value. The copy got the deleted row's, with no sign.

**Cause.** Each source's wave of a joint commit reads the table from before the commit. The insert seemed to lose to revision 5, so the update took that row's value. Since [the fix of such moves](moved-row-keeps-its-old-revision.md), the update then won.

**Fix.** In a joint commit, a value that an event leaves out comes from the wave's last row of that key, even if that seemed to lose.

**Test.** The last step of `SourceFamilyTest.aRowThatMovesInOneTransactionMayBeginAtALowerRevision`. It failed without the fix.

**Cost.** A wave keeps a reference to each row that lost.

## What is left

`moved_row_takes_the_old_rows_value`: the second table gets the key by a change of key, which needs `placeholders` in `unchecked`. `StoredRows.copy` finds a row at the new key, and takes the move for one that it has made before.

Two ways were weighed, and neither was built.

- Copying in any case would be wrong for a move that a connector sends again, since the old key may have another row by then.
- A wave could be told which keys the commit's other waves delete first. That needs the order of all waves' events before any is drafted.

## Closed

From format 9 on, a Debezium source is its table's only source, and the code and tests above are gone. See [Debezium: refuse what cannot be right](../debezium-refusals.md).
