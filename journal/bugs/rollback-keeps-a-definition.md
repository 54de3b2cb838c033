# `ROLLBACK` keeps a `GRANT`, or a view's `DROP`

**Found by** an independent tester (a model).

**How it showed.** After `BEGIN; GRANT SELECT ON pins TO feed; ROLLBACK`, that user read the table. A view that was dropped in a failed request stayed dropped.

**Cause.** All but three kinds of definition took effect at once, for everybody.

**Fix.** [Definitions in transactions](../definitions-in-transactions.md) has the design and what else was weighed.

**Test.** `RollbackTest.onlyACommitKeepsIt` ends ten sets of definitions by `ROLLBACK`, `ROLLBACK TO`, a failed block, a failed request and a lost connection.
