# An old partial row gave `XX000`

Found by an independent tester (a model) of users, grants and SQL.

**How it showed.** A row that was past the retention and left a column out gave 500, where `23514` is due.

**Cause.** The error's detail printed the extra column that lists a row's omissions.

**Fix.** It prints only the table's columns.

**Test.** `EventTimeZonesTest.anOldRowThatLeavesOutAColumnIsABadRow`.

**Cost and what else was tried.** None.
