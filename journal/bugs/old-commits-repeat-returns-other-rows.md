# After an upgrade, a transaction's repeat returned keys that were in no table

Found by an independent tester (a model) of the operator's tools.

**How it showed.** 89464723 saved a named transaction with `INSERT ... RETURNING id` of a generated key. After the upgrade its repeat returned another key, and its `COMMIT` succeeded. An `UPDATE` returned a balance that was never saved.

**Cause.** That release kept no answers, so the repeat's statements run, and their writes are thrown away once the first try proves saved. Their answers stood.

**Fix.** The `COMMIT` of such a repeat gets `40003`, and says that the transaction is saved, if it was given any row, or other counts for a table than the shards remember.

**Test.** `CutOffTransactionTest.aRepeatThatWasGivenOtherAnswersDoesNotCommit`, which was seen to fail. The tester's script passes on real nodes.

**What the first fix got wrong.** It took the tables in the order of the statements, but that release numbered those that only got inserts last. A second tester (a model) so had a true repeat refused, and another with other counts committed.
The order now follows that release. `countsAreComparedInTheOrderOfFormat5` was seen to fail.

**Counts that cancel out.** The same model saw, by reading, that two writes of one table passed if their counts differed from the first ones by opposite amounts. The shards remember only how many keys of each table were written, and the first counts add up to at least that.
So a table passes if it has one write, or if each write lists its rows or keys and has written them all, as in a transfer between two accounts. No first count can then be higher, so none is lower. Any other repeat gets `40003`, and says that it is saved.

**Savepoints.** An independent tester (a model) of the core found two more faults. An undone write was counted, and a failed one did not move its table ahead as in that release, so counts were compared with another table's.
A write is now noted where that release noted it, as its rows reach the workspace. A table with a failed or undone write passes only if it has no other.

`CutOffTransactionTest.countsThatMayCancelOutAreNotTakenForTheFirst` covers both, and was seen to fail.

**Cost.** A repeat is refused also if its rows happen to be the first ones, or if it writes one row twice. So is one with several writes of a table, of which one searches, misses a key, fails or is undone.

## What is left

The repeat does not get its first answers, and `old_commit_loses_its_answer` shows it. The shards of that release remember how many rows a commit wrote, and not the rows, which later writes may have changed.
A write that the repeat undoes is answered from today's rows, as its reads are.

## From format 9 on

A transaction under a key that format 5 has registered is refused with `72000` at its first write, and nothing of it runs. `Format5Transaction` and its tests are gone: see [old retries](../old-retries.md).
