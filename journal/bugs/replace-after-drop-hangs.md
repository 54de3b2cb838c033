# `CREATE OR REPLACE MATERIALIZED VIEW` after a pending `DROP TABLE` never ends

**Found by** an independent tester (a model) of the write path.

**How it showed.** It ran until it was canceled.

**Cause.** The session saw the old view as dropped, and the engine did not. So the plan was outdated each time that it was bound.

**Fix.** A replace that meets a pending drop commits it first, or is refused in a block.

**Tests.** `TransactionalDefinitionsTest.aViewIsReplacedAfterItsTableIsDropped`.

**Cost.** None.
