# A lone `UPDATE` with a costly `RETURNING` gets `40001`

**Found by** an independent tester (a model) of the clients, who tried [the fix that made such a write a transaction](returning-refuses-good-writes.md).

**How it showed.** An `UPDATE` of 40 keys returned the lengths of long texts, while three sessions counted up in one of those rows. It got `40001` six times in six. A lone `UPDATE` is promised never to.

**Cause.** Its transaction reads the rows, computes the list and commits. The busy row had always changed by then, in all 20 tries.

**Fix.** From the fourth try on, every other one [holds the rows](guarded-update-gives-up.md). It runs the write in a workspace that it throws away, and tries the list on the result. It then sends the write alone, with no guard. So a list that fails still saves nothing. A `DELETE` goes the same way.

**Test.** `GuardedWritesTest.aCostlyReturningOfABusyRowGetsThrough`, whose three cases were seen to fail without the held tries. The tester's script passes.

**Cost.** The rows' other writers wait while the list is computed. Not measured.

**Left.** A row that comes to match after the hold is not held. If it then changes so that the list fails, the write is saved and gives `40003`. That is from reading the code. An upsert takes no hold.

**Chosen against.** Sending it unguarded with no hold, once a transaction had passed the list. Any row that changed in between could then fail the list after the save.

## The repeat of a held try

**Found by** an independent tester (a model), after a kill.

**How it showed.** A fault ended a held try between its registration and its write. Each repeat got `54000`, and saved nothing.

**Cause.** A registered name cannot be committed, so the repeat ran alone, with the guard that is too costly.

**Fix.** Such a repeat is a held try too. If the first was saved, the list may fail on the rows that it has left. The write is then sent with its guard, and the shards give the first answer.

**Test.** `GuardedWritesTest.theRepeatOfAHeldWriteIsSavedOnce`. Its two cases with an unsaved first try failed before.

**Cost.** Such a repeat holds its rows, also if it is saved already. Not measured.
