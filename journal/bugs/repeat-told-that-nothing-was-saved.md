# The repeat of a saved write was told that nothing was saved

Found by an independent tester (a model) of the fixes.

**How it showed.** A named `UPDATE ... RETURNING` was saved, and its rows then grew. Each repeat got `54000`, "Nothing was saved".

**Cause.** The new weighing of a write's answer looks at the rows as they are now, before any shard tells of an earlier outcome.

**Fix.** A trial says when its piece is settled, and such a piece weighs nothing. The shards return and weigh only the columns that `RETURNING` reads.
The gateway's meter on `CHECK`s had the same fault, since time differs from node to node. A named write that is too slow there now goes on to its trial, and is refused only if it is new.

**Tests.** `WritesTest.theRepeatOfASavedWriteIsNotWeighedByItsRowsAsTheyAreNow` and `aSlowCheckRefusesANewWriteButNotTheRepeatOfASavedOne`, and `WeighingTest.aTrialWeighsOnlyTheReturnedColumnsAndKnowsASettledPiece`.

**Cost and what else was tried.** A logged write may list its unread columns. The first fix only gave `40003`, to first tries too.
