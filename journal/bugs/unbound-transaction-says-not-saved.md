# The repeat of a saved transaction gets `42P01`

**Found by** an independent tester (a model) of the [fix for repeats that do not bind](repeat-fails-to-bind.md).

**How it showed.** A named transaction moved rows out of a table, which was then dropped. Its repeat got `42P01` at the `DELETE`, or at a `SELECT` of that table, though the moved rows were saved. A lone write got `22P02` once its source was back with another type.

**Cause.** That fix took a write whose own table is gone to have saved nothing, which holds only for a lone one. It looked at no read, and only at errors of class 42.

**Fix.** In the repeat of a committed transaction, a statement that does not bind and has no answer gets `40003`. That includes a read before its first write outside a block, which the tester found missing at first. Errors of the classes 22 and 0A count too. A lone write gets `40003` for those, since it may not have read a relation, and then cannot be recalled.

**A regression,** which that tester and the fixer both found. A statement that did not bind at the first try either, under a savepoint, got `22023`. The search for its answer also used up those of all later statements. It now gets its own error again, and a search that finds nothing passes over nothing.

**Tests.** In `UnboundRepeatsTest`: `aSavedTransactionThatCannotGoOnIsNotToldThatNothingIsSaved`, `norIsOneWhoseConstantNoLongerFitsItsColumn` and `aStatementThatNeverBoundFailsAgainUnderItsSavepoint`. All failed before.

**Cost.** While a name is set, more kinds of error take a logged claim.

**What is left.** Under a savepoint such a statement keeps its error, since nothing tells whether the first try had it too. A write to a table that was created again gets `22023`, as a name is for the same table.
If it no longer binds there, it gets that error, such as `42883`, as an independent tester (a model) found. Its saved answer is under the old table's number, so it looks like another request. No fix was tried.
The known issues are `repeat_fails_under_savepoint` and `repeat_meets_remade_table`.
