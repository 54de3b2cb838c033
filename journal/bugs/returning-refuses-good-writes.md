# A computed `RETURNING` refuses some good writes

**Found by** an independent tester (a model) of the fixes of lone writes.

**How it showed.** A write that loses by its revision got `22012` from a row that it never returns. A costly list got `54000`, and 29 of 45 busy upserts from a query `40001`. The repeat of an upsert that `89464723` had saved got `22012`.

**Cause.** The list is tried before the write, so that its failure saves nothing. That trial saw rows that lose, counted as logged work, and made a transaction of every upsert from a query, with one try.

**Fix.** The trial no longer has the last word where it may be wrong.

| case | now |
|---|---|
| an update that lowers its revision | The owner does not try the list on it |
| an upsert or insert from a query | runs alone, unless the list fails on a row that the query really gave |
| a proposed row that fails, or a list that is too costly | The statement runs as a transaction of its own, which starts over after a conflict, up to 20 times |
| the repeat of a write that ran alone | is not judged by its proposed rows |

**Tests.** In `RequestsTest`: `returningDoesNotFailOnARowThatLosesByItsRevision`, `aReturningThatIsTooMuchForTheShardsIsComputedHere`, `busyUpsertsWithAComputedReturningAllSucceed`, `theRepeatOfALoneUpsertIsNotJudgedByItsProposedRow` and `aWriteThatItsReturningHasMadeATransactionTellsItsVersionToEachRepeat`.

**A regression and a gap.** An independent tester (a model) of this fix ended a node with a named write whose list made long texts: the trial with no name lacked the limit on growth that every write has. It has it now. Why the trial's meter alone did not stop it was not looked into. That limit also refused a lone write for its list, and now makes it a transaction too. With only that, the same write ended its node with no name too: a session computed the list for all rows at once. It now takes 16 at a time, and counts the results. `returningMayMakeLongerTextsThanAnUpdate` covers the limit. `WideRowsTest.checkLongTextsOfReturningAreNotHeld` covers the slices, and was seen to lose its node without them.

**Cost.** The shards remember a refusal under its name. So a named write of several rows, whose list computes with text, is tried once more beforehand, with no name. Not measured. One whose cost is right at the limit may pass that trial and fail the next.

**Chosen against.** A transaction for every such list. Its rows would conflict on any busy table. Trying only the expressions that can give an error was built and taken out: a slow one then met its time-out after the save, as `StatementLimitsTest` showed.
