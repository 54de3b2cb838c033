# A view that waited for its commit took another meaning from a widening

**Found by** an independent tester (a model) of the fixes to commits.

**How it showed.** A transaction replaced a view by `sum(cents) / 100` and read 2. Another session widened `cents`. After `COMMIT` the view gave 2.5.

**Cause.** A widening is refused if it changes what a live view computes. A waiting view was simply bound again.

**Fix.** Binding a waiting view again makes the same comparison if its inputs have other types, and gives `40001`. Failing on every change of type was simpler, but an existing test rightly wants a harmless widening followed.

**Test.** `OvertakenStatementsTest.aWaitingViewTakesNoOtherMeaningFromAWidening`.

**Cost.** Two more bindings, only when the types have changed.

**What an independent tester (a model) of this fix found.** A swap of two columns' names changed a waiting view too. That is now a conflict: `aWaitingViewTakesNoOtherColumn`.
