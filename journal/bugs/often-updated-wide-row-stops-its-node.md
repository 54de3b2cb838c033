# An often updated wide row stopped its node

**Found by** a fixer (a model), from a failure of `BackupCommandTest.manyColumnsAndLongAnswersAreReadInBoundedParts` in a full run of the tests.

**How it showed.** That run's write got `40003`, and left no logs. The same 120 updates of a row of 1 MB, on heaps of 256 MB, then failed in 2 of 24 runs on busy cores: a node ran out of memory, or refused writes with `53200`.
With 299 updates, 4 of 4 failed. `5074c773` gave `53200` in 2 of 2.

**Cause.** Each checkpoint's run has the row's old and new state. A read of the key, and a merge, held the blocks of all runs before they folded any. No step is shorter than one key.

**Wrong guess.** The remembered answers, which the test is about, were suspected first. But the heap after a collection stayed under 40 MB, and the stacks at the failure were in `Sources.gather`.

**Fix.** `Sources.gather` folds what it has after each 4 MiB of rows from runs whose rows average over 32 KiB. 5 of 5 runs of 299 updates then passed.

**Test.** `WideScanTest.theStatesOfAnOftenUpdatedWideRowAreNotAllHeldAtOnce`, which held 38 MB without the fix. The store's tests also pass with a fold after every run.

**Cost.** Wide rows that do not cancel are sorted again at each fold. That was not measured.

**What is left.** A wide row among many narrow ones is gathered as before, and so by reading are a store with sums and a lookup of many keys.
In `wide_row_among_narrow_ones_fills_the_heap`, each named write updates 150 narrow rows too, and returns all. In one of two whole runs the 199th got `53200`, and the heap was back at 34% three seconds later. No heap dump confirmed the cause.
One run of 299 with no narrow rows passed. So did one of 599 updates with 600 narrow rows, no name and no `RETURNING`.
