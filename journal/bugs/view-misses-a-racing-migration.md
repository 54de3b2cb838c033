# A view kept an old type when its commit raced a migration

**Found by** an independent tester (a model) of commits.

**How it showed.** A transaction altered any table and created a view, while another session widened that view's column. Both succeeded, and the view cut large values short.

**Cause.** A view remembers how many migrations it has seen. In a draft that count includes the transaction's own, so the other session's passed for one that was seen.

**Fix.** After its own transaction's migration, a step needs exactly the count that it was bound with (`Migrations.checkAllWereSeenBy`). Otherwise it is bound again, or a commit with rows gets `40001`.

**Test.** `MigrationCasesTest.aCommitsOwnMigrationDoesNotPassForAnothers`. A first test through SQL, with the migration well before `COMMIT`, passed without the fix.

**Cost.** Such a commit starts over after a migration of any relation, also an unrelated one.
