# Clients can write to a subscription's tables

**How it showed.** After an `INSERT` here, the table differed from PostgreSQL's with no sign, until a refresh. The manual only warned of it.

**Cause.** Nothing checked. PostgreSQL's own subscribers allow such writes, but here the table is promised to equal the database's.

**Fix.** `ConnectionDatabase`, which every client's writes and commits pass, gives `42809` for those tables and for the state table. So a transaction that wrote before `CREATE SUBSCRIPTION` fails at its `COMMIT`.
SQL statements are also refused as they begin.

**Tests.** `SubscriptionTest.clientsCannotWriteToItsTablesUntilItIsDropped`.

## A write that races the subscription

**How it showed.** By reading the code. Only the client's node judged, so a write that it had accepted before it knew of the subscription stayed in the table if it reached its shard after the first copy had read that.

**Cause.** A logged write did not say who sent it.

**Fix.** The gateway puts the subscription's id into the idempotency keys that it makes for that subscription's writes. The shard refuses any other write, staged piece or seal for such a table, by the catalog of its epoch, so a replay does the same.
That also stops a late reader of a dropped subscription. It costs one lookup in a map, usually empty, for each piece.
A client's large write in `parts` mode may be sealed just before the subscription, and no read waits for its rows. So the reader waits for them before it copies. That wait has no test.

**Not chosen.** A new field in every logged write would change the format of the main path. A wait before the first copy proves nothing, since a node can be paused for any time.

**Tests.** `SubscribedTablesTest`, in the simulator, sends writes in each of the four ways.
