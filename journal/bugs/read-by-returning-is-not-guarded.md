# A column that RETURNING had read was not guarded

**Found by** an independent tester (a model) of the fixes of commits.

**How it showed.** A transaction inserted elsewhere what `UPDATE ... RETURNING` gave it, and dropped that column. A value that another session had saved meanwhile was lost.

**Cause.** `TableReads` saw only the mutation's own expressions.

**Fix.** `RETURNING` counts as a query at its write's version. That of a plain `INSERT` reads no saved row, and does not.

**Test.** `SerialDefinitionsTest.aColumnThatAWriteHasReadIsGuarded`.

**Cost.** None.
