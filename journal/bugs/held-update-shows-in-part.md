# A small `UPDATE` that had held its rows showed in part

Found by an independent tester (a model) of the fix that holds rows.

**How it showed.** An `UPDATE` of 20 rows kept their sum, and had a subquery on a busy column. Readers saw other sums in 13 of 1,388 reads.

**Cause.** From its fourth try on it went through a stage, whose rows take their places shard by shard.

**Fix.** Only a statement that finds one row holds it. The others search again, and may fail with `40001`, which saves nothing.

**Test.** `GuardedWritesTest.severalRowsWithASubqueryOfABusyColumnChangeInOneVersion`.

**Cost and what else was tried.** That refusal is back for several rows. Moving a small stage in one epoch would end it, and was not tried.
