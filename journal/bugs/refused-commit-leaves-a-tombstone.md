# A `COMMIT` fails with `40001`, and its `DELETE` is saved

**Found by** an independent tester (a model) of the write path.

**How it showed.** A transaction deleted an absent key up to a revision, and lost a race in its second table. A later `INSERT` of that key was swallowed.

**Cause.** "Something is saved" was taken from the count of rows, and a tombstone counts none.

**Fix.** A commit is [whole](../atomic-commits.md). A large one goes by the parts that it has saved, and not by their rows.

**Test.** `CommitTest.transfersThatRaceInTheirSecondTableAreWholeOrRefused` shows the cause. A test with a tombstone and no race passed without the fix too, and was dropped.

**Cost.** None of its own.
