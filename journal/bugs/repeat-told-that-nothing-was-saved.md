# The repeat of a saved write was told that nothing was saved

Found by an independent tester (a model) of the fixes.

**How it showed.** A named `UPDATE ... RETURNING` was saved, and its rows then grew. Each repeat got `54000`, "Nothing was saved".

**Cause.** The new weighing of a write's answer looks at the rows as they are now, before any shard tells of an earlier outcome.

**Fix.** Only in part: a named write now gets `40003` there, which is true. It should get its first answer.

**Test.** `WritesTest.aNamedWriteThatWouldReturnTooMuchIsNotToldThatNothingWasSaved`.

**Cost and what else was tried.** A first try under a name gets `40003` too, though it saved nothing. Still to do: a trial should say that its piece is settled, and weigh only the columns that are returned.
