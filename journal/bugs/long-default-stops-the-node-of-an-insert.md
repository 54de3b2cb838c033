# A long default makes a short `INSERT` stop its node

**Found by** an independent tester (a model) under stress.

**How it showed.** `INSERT ... SELECT generate_series(1, 20000)` into a table with a default of 1 MB ended its node with `OutOfMemoryError`.

**Cause.** The rows shared one value, so they were small. All pieces are encoded at once, and each had its own copy.

**Fix.** Encoding stops with `54000` at a quarter of the heap beyond what the rows themselves take. A plain quarter refused large writes that had worked, as two cases of `BoundsTest` showed. Weighing the rows first would also have refused many rows that share a short value, which a piece holds only once.

**Open.** Several such statements at once on one node can still fill its heap together.

**Test.** `WritesTest.rowsThatShareOneLongValueAreRefusedBeforeTheirCopiesFillTheHeap`.

**Cost.** Such a statement is refused, and must be split.
