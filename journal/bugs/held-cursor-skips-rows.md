# A cursor `WITH HOLD` skips the rows of a `FETCH` that failed

**Found by** an independent tester (a model) of the write path.

**How it showed.** After a time-out the cursor went on past rows that the driver had dropped: 297,952 of 300,000 came.

**Cause.** Nothing marked a cursor that a failed `FETCH` had moved. A subscription's error could also name a `progress` row that went in that same `FETCH`.

**Fix.** Such a cursor ends, and gives `55000` from then on. One whose `FETCH` had taken no row goes on. The error names a version only if it came in an earlier `FETCH`.

**Tests.** `SubscribeTest.aHeldCursorEndsWithAFetchThatFailsAfterSomeRows`.

**Cost.** None.
