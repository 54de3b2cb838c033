# A lone write whose `RETURNING` fails is saved

**Found by** an independent tester (a model) of the clients.

**How it showed.** `DELETE FROM jobs RETURNING body::int` met one row that does not cast. It gave `40003`, deleted every row, and returned none.

**Cause.** The list was computed only after the save.

**Fix.** It is computed before too: by the gateway for new rows, and by the owners as a part of the write's condition. A delete of revisions has no condition, and runs as a transaction.
An expression that reads `_version`, a time-out, or results that are too large together can still fail after the save, with `40003`.

**Rejected.** Running every such write as a transaction: `UPDATE ... RETURNING n + 1` would then get `40001`.

**A regression of the first fix.** An independent tester (a model) found that an upsert failed for a proposed row which met a stored one, and was never returned. Where that may be so, the write now runs as a transaction.
One that also returns `_version` cannot, and is still refused for such a row.

**Tests.** `RequestsTest.aLoneWriteWhoseReturningFailsSavesNothing` and `returningDoesNotFailOnAProposedRowThatMeetsAStoredOne`.

**Cost.** The list's expressions are computed again on the owners, under the limits of logged work. An `INSERT` from a query with `ON CONFLICT` and a computed list is a transaction, and can get `40001`.
