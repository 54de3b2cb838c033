# A replace with rows missed a bad row that came during its backfill

**Found by** an independent tester (a model) of the fixes of commits.

**How it showed.** A transaction updated a row and replaced a view. Another session saved a zero divisor during the backfill. The commit succeeded, and readers got `22012`.

**Cause.** The session judged the view only before the backfill. It came with [an earlier fix](replace-is-judged-without-its-commits-rows.md).

**Fix.** It judges again before the decision. The first check stays, since it tells whether the cluster must judge instead. A row that comes after the last check is ordinary bad input.

**Test.** `SerialDefinitionsTest.aReplaceWithRowsIsJudgedAfterItsBackfill`.

**Cost.** Such a commit computes each view that can fail twice, besides its backfill.
