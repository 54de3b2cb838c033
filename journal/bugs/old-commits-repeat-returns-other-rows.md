# After an upgrade, a transaction's repeat returned keys that were in no table

Found by an independent tester (a model) of the operator's tools.

**How it showed.** 89464723 saved a named transaction with `INSERT ... RETURNING id` of a generated key. After the upgrade its repeat returned another key, and its `COMMIT` succeeded. An `UPDATE` returned a balance that was never saved.

**Cause.** That release kept no answers, so the repeat's statements run, and their writes are thrown away once the first try proves saved. Their answers stood.

**Fix.** The `COMMIT` of such a repeat gets `40003`, and says that the transaction is saved, if it was given any row, or other counts for a table than the shards remember.

**Test.** `CutOffTransactionTest.aRepeatThatWasGivenOtherAnswersDoesNotCommit`, which was seen to fail. The tester's script passes on real nodes.

**Cost.** A repeat is refused also if its rows happen to be the first ones, or if it writes one row twice.

## What is left

The repeat does not get its first answers, and `old_commit_loses_its_answer` shows it. The shards of that release remember how many rows a commit wrote, and not the rows, which later writes may have changed.
Counts are compared for each table, so two statements whose counts differ by opposite amounts pass.
