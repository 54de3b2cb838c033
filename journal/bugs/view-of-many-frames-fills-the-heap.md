# A view with many window frames filled the heap

**Found by** a fixer (a model) who checked a lead: the [fix for queries](many-frames-fill-the-heap.md) left out views.

**How it showed.** `CREATE MATERIALIZED VIEW` with 100 frames over a partition of 100,000 rows stopped a node with a heap of 256 MB, after about a minute.

**Cause.** Each frame makes its tallies while results are given. A view's state was weighed only afterwards.

**Fix.** Tallies are counted as they are made. If one flush or scan adds more than the state held before, plus a sixth of the heap, the operator halts, and its views are suspended for their large partitions.

| option | why not |
|---|---|
| Keep tallies for fewer nodes when there are many frames | Not built. Each frame would walk hundreds of rows where it now walks a few |
| Count all tallies against the sixth | Not built. It would suspend views of one frame that work today |

**Test.** `FloodTest.theTalliesOfManyFramesCountTowardsAPartition`, which failed without the fix. The script `view_of_many_frames_fills_the_heap` failed before it and passed after it, in one run each.

**Cost.** A view with many frames that just fitted may now be suspended. In the script's run, `CREATE` succeeded, and the next read got `55000`.
A warm standby's caches are not counted in this way.
