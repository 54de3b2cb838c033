# A small `UPDATE` that had held its rows showed in part

Found by an independent tester (a model) of the fix that holds rows.

**How it showed.** An `UPDATE` of 20 rows kept their sum, and had a subquery on a busy column. Readers saw other sums in 13 of 1,388 reads.

**Cause.** From its fourth try on it went through a stage, whose rows take their places shard by shard.

**Fix.** The stage only holds the keys, and the statement is saved in one epoch.

**Test.** `GuardedWritesTest.severalRowsWithASubqueryOfABusyColumnChangeInOneVersion`.

**Cost and what else was tried.** None. The first fix held only single rows, and so brought [`40001`](guarded-update-gives-up.md) back for several.
