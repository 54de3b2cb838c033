# A `SET` stayed when the statements that it came with failed

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** After `SET TIME ZONE 'Asia/Tokyo'; <an error>`, later writes were saved nine hours off PostgreSQL's.

**Cause.** Settings were remembered only at `BEGIN`.

**Fix.** They are remembered at the end of every transaction, also an implicit one.

**Test.** `WireTest.aSetGoesWithTheStatementsThatFailAfterIt`.

**Cost and what else was tried.** None.
