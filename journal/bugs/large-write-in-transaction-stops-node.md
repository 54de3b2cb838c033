# An `UPDATE` or `DELETE` of a million rows in a transaction stops its node

**Found by** an independent tester (a model) of the write path.

**How it showed.** `BEGIN; DELETE FROM t` of 300,000 rows ran a node of 512 MB out of memory. Alone, it succeeded.

**Cause.** The workspace read the saved rows of all its keys at once, and made several copies that nothing counted.

**Fix.** It goes in steps of bytes, and takes a smaller step if the saved rows turn out to be wide. It keeps the touched rows only for `RETURNING`, and the sessions' share pays for those. If a step fails, the earlier ones are undone.

**Tests.** `TransactionMemoryTest`, and `TransactionsTest.aWriteOfManyStepsCountsThemAllOrNone`.

**Cost.** Such a write reads in more round trips, and writes an undo log. Not measured.
