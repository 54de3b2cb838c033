# Claims of keys outlive their node, or run out

**Found by** an independent tester (a model) of the core.

**How it showed.** After a node died during a `COMMIT`, its rows gave `40001` for over half a minute. And while a large commit filled a shard's 16,384 claims, small transfers split each other.

**Cause.** Claims were in memory, ended only by a logged piece or after 100 epochs, and were shared by all tables.

**Fix.** They are gone. [The barrier](../atomic-commits.md) decides between rivals, within their epoch. Only a commit in parts holds keys, until it ends or the routing term does.

**Test.** `SimulationTest.commitsAcrossTablesAreWholeAndCountOnce`.

**Cost.** None of its own.
