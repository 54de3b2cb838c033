# Changing a column's type wiped what others saved meanwhile

**Found by** four independent testers (models): of the design, commits, clients and sources.

**How it showed.** A transaction added a column, filled it, dropped the old one and renamed. A row that another session inserted before `COMMIT` then had NULL. Copying and dropping a table lost the row.
`DROP SOURCE; TRUNCATE; CREATE SOURCE` counted records twice. A `COPY` that spanned the change was confirmed without that column.

**Cause.** A commit checked only the rows that it changed, and a write's values for a dropped column were stored out of sight.

**Fix.** See [guarded commits](../guarded-commits.md). A session also refuses a write or commit with values for a column that has been dropped since it was bound.

**Tests.** `SerialDefinitionsTest.aMigrationWipesNoValueThatItHasNotSeen` and `aCopyIsRefusedIfOneOfItsColumnsHasBeenDropped`, and `GuardedCommitTest` in the simulator.

**Cost.** Such a migration cannot commit while the table takes writes. It uses up one more of the 1,600 columns. As four separate statements, the drop still takes values that came after the fill, as in PostgreSQL.
