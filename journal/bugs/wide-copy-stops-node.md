# A `COPY` of rows of 2 MB stops its node

**Found by** an independent tester (a model) of the write path.

**How it showed.** 150 such rows ran a node of 384 MB out of memory, in the scan of its scratch rows for the commit.

**Cause.** Merges kept the runs of those rows apart, and a step of a scan holds a block of every run. With 30 runs, one step took up to 25 rows.

**Fix.** The merges of a transaction's scratch files join runs whose rows are longer than a block.

**Tests.** `ScratchRowsTest.aStepOfAScanTakesFewWideRows`.

**Cost.** Such rows are decoded in each merge.

**Left at first,** until its test passed at `46e5bfd05`. The node lives, but at that heap the `COPY` is refused with `53200`, in 2 of 2 runs, where the manual promises that it is saved. Tables' own merges still keep such runs apart: joining them was not tried, since a merge that is too large would come back after each restart.
