# The repeat of a saved transaction gets `42P01`

**Found by** an independent tester (a model) of the [fix for repeats that do not bind](repeat-fails-to-bind.md).

**How it showed.** A named transaction moved rows out of a table, which was then dropped. Its repeat got `42P01` at the `DELETE`, or at a `SELECT` of that table, though the moved rows were saved. A lone write got `22P02` once its source was back with another type.

**Cause.** That fix took a write whose own table is gone to have saved nothing, which holds only for a lone one. It looked at no read, and only at errors of class 42.

**Fix.** In the repeat of a committed transaction, a statement that does not bind and has no answer gets `40003`. That includes a read before its first write outside a block, which the tester found missing at first. Errors of the classes 22 and 0A count too. A lone write gets `40003` for those, since it may not have read a relation, and then cannot be recalled.

**A regression,** which that tester and the fixer both found. A statement that did not bind at the first try either, under a savepoint, got `22023`. The search for its answer also used up those of all later statements. It now gets its own error again, and a search that finds nothing passes over nothing.

**Tests.** In `UnboundRepeatsTest`: `aSavedTransactionThatCannotGoOnIsNotToldThatNothingIsSaved`, `norIsOneWhoseConstantNoLongerFitsItsColumn` and `aStatementThatNeverBoundFailsAgainUnderItsSavepoint`. All failed before.

**Cost.** While a name is set, more kinds of error take a logged claim.

## The cases that this missed

All were found by independent testers (models) of that fix. Each was told that nothing is saved, and now gets `40003`.

| the repeat | cause | fix |
|---|---|---|
| fails under a savepoint | Nothing told whether the first try had that error too | A commit's answers list its statements that did not bind, and its reads that failed: up to 256. Only those keep their errors |
| writes to a table that was created again | Its answer is under the old table's number, so it looked like another request | An answer's key also has 4 bytes of the text's fingerprint |
| has a read that fails as it runs, as by `::regclass` or by the first try's rows | Only errors of binding were looked at | Reads' errors of the classes 0A, 21, 22 and 42 count too |
| has a read before its only write | Only a committed name counted | Any used name does |
| is of a transaction that `89464723` saved | That left only a registration. Its writes run again, and only their errors of class 23 gave `40003` | A registration with no rows and no secret counts as a commit, for reads and for writes |
| fails at a cursor, at a `COPY TO`, or on the data of a `COPY` into a table that was created again | The first fix of reads looked only at `SELECT` | These count too |

That first fix also gave `22023` to the repeat of a `COPY` whose short lines had been refused under a savepoint, since [a repeat takes such lines](copy-repeat-after-add-column.md). It gets `22P04` again.
`aCopyInASavedTransactionFailsAsAtFirstOrLeavesItInDoubt` and the case of a cursor failed before.

A client may roll back past such a `40003`, and commit. It then lacks a write, and gets `40003` again, not `22023`.

**Chosen against.** The first answer for a table that was created again. A loader that makes its table anew and keeps its names would be told of rows that the table lacks.

**Tests.** In `UnboundRepeatsTest`: `norIsOneWhoseTableWasCreatedAgain`, `norIsOneThatRollsBackPastTheDoubtAndCommits`, and five more cases of `aSavedTransactionThatCannotGoOnIsNotToldThatNothingIsSaved`.
`norIsOneThatFormat5HasSaved` has format 5. All were seen to fail without the fixes.

**Cost.** 4 bytes more for each write of a named transaction. A read that fails while a name is set takes a logged claim, and under a used name gives `40003` even if it never was right.

## One statement that fails and then succeeds

An independent tester (a model) of these fixes sent one `COPY` twice in a transaction: with bad data under a savepoint, and then with good. After its table was created again with another type, the repeat's second `COPY` got `22P02`.
A failure of the first try was known only by its text and its code, so the second passed for the first. It is now also known by the number of writes before it, and of failures like it.
`FailedRepeatsTest.aCopyIsNotTakenForAnotherThatFailedAtTheFirstTry` has both orders. The failures that format 6 saved have no such numbers, so their repeats get `40003`.
