# A `COPY` was saved although its pipeline failed

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** `COPY FROM` by the extended protocol, another statement that failed, and then `Sync`: the rows stayed, with a warning.

**Cause.** Such a `COPY` counted as its request's last statement, since its client sends nothing more until it has begun.

**Fix.** Once it has its data, it looks whether a `Sync` is next, and otherwise waits as in a block.

**Test.** `WireTest.aCopyGoesWithThePipelineThatFailsAfterIt`.

**Cost and what else was tried.** The first version made every such `COPY` a transaction, and a tester of the fix got `40001` from two of them. One under a `write_id` is still saved at once, and its repeat counts once.
