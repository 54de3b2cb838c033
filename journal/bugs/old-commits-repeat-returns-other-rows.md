# After an upgrade, a transaction's repeat returned keys that were in no table

Found by an independent tester (a model) of the operator's tools.

**How it showed.** 89464723 saved a named transaction with `INSERT ... RETURNING id` of a generated key. After the upgrade its repeat returned another key, and its `COMMIT` succeeded. An `UPDATE` returned a balance that was never saved.

**Cause.** That release kept no answers, so the repeat's statements run, and their writes are thrown away once the first try proves saved. Their answers stood.

**Fix.** The `COMMIT` of such a repeat gets `40003`, and says that the transaction is saved, if it was given any row, or other counts for a table than the shards remember.

**Test.** `CutOffTransactionTest.aRepeatThatWasGivenOtherAnswersDoesNotCommit`, which was seen to fail. The tester's script passes on real nodes.

**What the first fix got wrong.** It took the tables in the order of the statements, but that release numbered those that only got inserts last. A second tester (a model) so had a true repeat refused, and another with other counts committed.
The order now follows that release. `countsAreComparedInTheOrderOfFormat5` was seen to fail.

**Cost.** A repeat is refused also if its rows happen to be the first ones, if it writes one row twice, or if only some of a table's statements find no row.

## What is left

The repeat does not get its first answers, and `old_commit_loses_its_answer` shows it. The shards of that release remember how many rows a commit wrote, and not the rows, which later writes may have changed.
Counts are compared for each table, so two statements that both find rows pass if their counts differ by opposite amounts. That is from reading.
