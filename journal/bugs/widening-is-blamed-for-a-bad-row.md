# A widening was refused for its commit's bad row

**Found by** an independent tester (a model) of the fixes of commits.

**How it showed.** A transaction inserted a zero divisor and widened its column, and got `22012`. As two transactions it worked.

**Cause.** The new query version was counted with the commit's rows, and the old one without. It came with [an earlier fix](replace-is-judged-without-its-commits-rows.md).

**Fix.** A replace is refused only if the old version does better with those rows too.

**Test.** `SerialDefinitionsTest.aReplaceIsNotBlamedForARowThatFailsWithoutIt`.

**Cost.** Before a refusal the old version is computed once. If that is too large for a one-off query, the refusal stands.
