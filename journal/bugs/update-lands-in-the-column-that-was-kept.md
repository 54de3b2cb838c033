# A change of type that kept the old column lost confirmed updates

**Found by** an independent tester (a model) of the core.

**How it showed.** A commit copied a column, renamed the old one, and gave its name to the copy. Of 57 confirmed increments beside it, 54 showed.

**Cause.** The guard and the fence of such a commit knew only drops. A write that was bound before went to the old column.

**Fix.** One rule says what a commit supersedes: a table or a column that is dropped, or whose name passes to another. Both use it. A lone write with no key that meets the fence is now bound again, where it got `40001`.

**Test.** `OvertakenStatementsTest.aCopyThatTakesTheNameOfItsOriginalMissesNoRow` and `anUpdateThatSuchACopyOvertakesGoesToTheCopy`.

**Cost.** A copy and a swap of names in one transaction get `40001` under writes, as a copy and a drop do.

**What an independent tester (a model) of this fix found.** An open transaction's `UPDATE` or `DELETE` passed the fence, since its commit checked only inserts. It now checks every write: `anOpenWriteDoesNotStayInTheOriginal`.
