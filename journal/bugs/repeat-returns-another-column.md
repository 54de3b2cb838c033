# A repeat returns the values of another column

**Found by** an independent tester (a model) who checked a record of clients' requests.

**How it showed.** A named `UPDATE ... RETURNING balance` gave 95. The column was replaced by add, fill, drop and rename. The repeat succeeded with 0.00, the new column's default.

**Cause.** The table's rows are remembered, and the repeat evaluated today's binding of `RETURNING` over them.

**Fix.** A lone write's name, and each saved answer of a transaction, logs a digest of the places that `RETURNING` reads (`ReturnedColumns`). A repeat that reads others gets `40003`, which says that the write is saved.
A hash of the whole expressions would not do, since `now()` is a constant in them, and differs at each try.

**Test.** `FailedRepeatsTest.itNeverReturnsAnotherColumn`, alone and in a block. Both failed without the fix.

**Cost.** About 12 bytes for each answer with rows.

**Later.** Such a repeat now [gets its first answer](repeat-loses-its-answer-to-a-migration.md). A name from before format 8 has no digest. Its repeat gets `40003` if a function of its `RETURNING` is newer than the write, or if a column that it returns has a name that was once another's, and any table has been altered since.
Format 7 did not date its migrations, so that change may in truth be older than the write. `FailedRepeatsTest.oneFromFormat7ReturnsNoOtherColumn` failed before.

## From format 9 on

A repeat that returns rows under a key from before format 8 always gets `40003`, which says that it is saved. The guesses from the catalog are gone: see [old retries](../old-retries.md).
