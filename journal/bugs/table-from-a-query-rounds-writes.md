# A table from `CREATE TABLE AS` rounded later writes

Found by an independent tester (a model) of users, grants and SQL.

**How it showed.** After `SELECT 0.5 AS rate`, 0.125 was saved as 0.1.

**Cause.** The inferred precision became the column's.

**Fix.** `DeclaredTypes` traces each column through the plan and through views, and keeps only a precision that a table or a written cast gave.

**Test.** `SavedValuesTest.aTableFromAQueryKeepsOnlyDeclaredPrecisions`, beside PostgreSQL.

**Cost and what else was tried.** A plan does not say which casts were written, so a constant counts as declared if the text has a cast to its very type. Tables that were made earlier keep their types.
