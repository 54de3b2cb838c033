# `CREATE TABLE archive AS ...; DELETE ...; COMMIT` loses the rows

**Found by** an independent tester (a model) of the fixes to commits.

**How it showed.** After a kill during the `COMMIT`, or when two sessions raced for the table's name, the rows were in neither table.

**Cause.** The writes were saved first, and the staged table was named in a second step. If that was missed or refused, the only copy was removed as abandoned.

**Fix.** The commit's decision carries the definition. Every node applies it with that barrier, and the attempt wins only if it was made. Naming first would have kept the rows, but not for a transaction that also drops a table whose rows it copies.
A large commit brings the definition with the first part that removes a row.

**Test.** `CommitTest.rowsAreDeletedOnlyIfTheTableThatTheyMoveToGetsItsName` and `DecisionsTest`.

**Cost.** The definition governs from the version after that of the rows, so one version has the rows deleted and no new table yet.
