# A repeat gets the answer of a write that was undone

**Found by** an independent tester (a model) of the fixes to commits.

**How it showed.** The first try ran a statement, undid it, and ran it again. A repeat that ran it once was given the first answer, and committed.

**Cause.** The new replay of answers took the first entry of a statement, and `COMMIT` compared only the statements.

**Fix.** `COMMIT` also compares the answers that stand, and gives `40003` if they differ.

**Test.** `CommitTest.aRepeatThatGotAnUndoneAnswerDoesNotSucceed`.

**Cost.** None.
