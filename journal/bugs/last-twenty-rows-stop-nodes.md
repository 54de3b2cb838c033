# One row under a `LATERAL ... LIMIT 20` view stopped one node after another

Found by an independent tester (a model) of careless load.

**How it showed.** One symbol had 60,000 quotes of 33 columns. After one more order, nodes of 256 MB exited with 3.

**Cause.** The plan has a window call for each column and place, 640 here. Each had a tally for every eighth row, and all were filled in one step. Their count left out the rows that each tally keeps.

**Fix.** Calls that count the same rows from the same end share one tally. Large tallies are kept for fewer nodes, so that those of a frame take about 128 bytes a row at most, also for `nth_value(x, 1000)` or hundreds of sums. A batch of results is bounded in cells too. Tallies are caches, so no plan or format changes.

**Test.** `WindowStateTest.manyPlacesOfManyColumnsTakeLittleMemory` and `aFarPlaceTakesLittleMemory`. Without the fix, one row allocated 174 and 105 MB.

**Cost.** A frame with over a dozen tallies walks more rows for each result. That was not timed.
