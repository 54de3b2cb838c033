# A replace changed what a view over it means

Found by an independent tester (a model) of users, grants and SQL.

**How it showed.** After a column of `blocked` was renamed, `WHERE card IN (SELECT card FROM blocked)` held every payment.

**Cause.** The lost column was left out when the text was bound again, so its name was found in the outer query.

**Fix.** It stays in scope as a column that fails when it is used.

**Test.** `SavedValuesTest.aReplaceCannotTakeAwayAColumnThatAViewUses`.

**Cost and what else was tried.** A `*` outside `EXISTS` now counts as a use, as in PostgreSQL.
