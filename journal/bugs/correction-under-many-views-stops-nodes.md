# One correction or update under hundreds of views stops every node

**Found by** an independent tester (a model) of the dataflow, and by one of stress for an `UPDATE`.

**How it showed.** One merchant was corrected under 300 views, or 130,000 rows were updated under 200. All nodes ran out of heap, also in their replays.

**Cause.** The bound blamed only views that each held a sixteenth of it, and covered only joins. A fan-out also copied 2,048 rows for all its paths in one batch.

**Fix.** [One bound on every pass](../floods-and-rebuilds.md) halts the largest targets until the rest fits. A fan-out copies a few paths at a time.

**Tests.** `FloodTest.manyViewsThatEachHoldLittleAreBuiltAgain`.

**Cost.** The halted views are built again. Each text that is sent is weighed, which is not measured.
