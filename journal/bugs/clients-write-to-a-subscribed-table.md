# Clients can write to a subscription's tables

**How it showed.** After an `INSERT` here, the table differed from PostgreSQL's with no sign, until a refresh. The manual only warned of it.

**Cause.** Nothing checked. PostgreSQL's own subscribers allow such writes, but here the table is promised to equal the database's.

**Fix.** `ConnectionDatabase`, which every client's writes and commits pass, gives `42809` for those tables and for the state table. So a transaction that wrote before `CREATE SUBSCRIPTION` fails at its `COMMIT`.
SQL statements are also refused as they begin.

**Tests.** `SubscriptionTest.clientsCannotWriteToItsTablesUntilItIsDropped`.

## What is left

The client's node judges, since a logged write does not say who sent it. A write that it accepted before it knew of the subscription is wiped by the first copy, unless it reaches its shard only after that copy has read the table. This was not reproduced.
