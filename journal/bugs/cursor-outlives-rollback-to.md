# A cursor outlives `ROLLBACK TO`, and gives rows that were never saved

**Found by** an independent tester (a model) of the core.

**How it showed.** A cursor `WITH HOLD` that was declared after a savepoint gave the row that the rollback had undone.

**Cause.** `ROLLBACK TO` closed no cursor.

**Fix.** It closes those that were declared after its savepoint.

**Tests.** `TransactionalDefinitionsTest.aRollbackToASavepointClosesTheCursorsAfterIt`.

**Cost.** None.
