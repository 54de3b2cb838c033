# Another transaction passes for the repeat of a named one

**Found by** an independent tester (a model) of the write path.

**How it showed.** Under one name, a transaction undid a write with `ROLLBACK TO`, and another kept it. Or its second table had been dropped and created. The second `COMMIT` succeeded, and saved nothing.

**Cause.** The fingerprint had every write's text, undone or not, and only the first table's id.

**Fix.** It has the writes that stand at `COMMIT`, each with its table.

**Test.** `CommitTest.aTransactionThatUndoesOtherWritesOrHasAnotherTableIsNoRepeat`.

**Cost.** `22023` now comes at the first write that differs, so the client must roll back. The same write to a table that was created again gets [`40003`](unbound-transaction-says-not-saved.md), since its first try is saved.
