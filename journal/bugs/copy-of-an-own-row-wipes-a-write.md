# A transaction that copied its own outdated row, and dropped the table, wiped a saved write

**Found by** an independent tester (a model) of the core.

**How it showed.** A transaction upserted a row, and another session then updated it. The first copied the table, dropped it and committed. The update was gone.

**Cause.** The guard on a dropped table dated from the copy. The upsert's own check was discarded with the table's rows.

**Fix.** The guard on a dropped table dates from the first lookup of any write to it.

**Test.** `OvertakenStatementsTest.aCopyOfItsOwnOutdatedRowWipesNoSavedWrite`.

**Cost.** Such a transaction gets `40001` for any write of others since its own first.
