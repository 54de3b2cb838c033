# An undone write failed its commit after a DROP COLUMN

**Found by** an independent tester (a model) of the fixes of commits.

**How it showed.** `ROLLBACK TO` undid the only write to a column. Another session dropped the column, and `COMMIT` gave `40001`.

**Cause.** The set of written columns, which came with [guarded commits](../guarded-commits.md), only grew.

**Fix.** Each record of the undo log restores it.

**Test.** `SerialDefinitionsTest.anUndoneWriteHasNoConflictWithADrop`.

**Cost.** One reference for each record.
