# A subscription committed half of a transaction

Found by an independent tester (a model) of the connectors to PostgreSQL, and by one of the manual's admitted limits.

**How it showed.** One transaction rewrote a table or dropped a partition, and wrote to another table. The subscription committed the write, and stalled up to 2 s later. Until a refresh, its tables had a total that the database never had.

**Cause.** PostgreSQL sends nothing for such a change. The catalog was read every 2 s, and otherwise only after a table's description. A commit that waited for a standby was judged before queries could see it.

**Fix.** Before each commit, `CatalogProbe` takes a digest of the catalog's rows for the followed tables and types, in one query. Only if that has changed is the whole publication read, which takes three queries for each table. A transaction that queries do not see yet is awaited if its locks show that it has altered something. To await all such transactions would hang each commit of a database whose standby is the subscription.

**Test.** `SubscriptionTest.noPartShowsOfATransactionThatAlsoChangesRowsWithNoEvent` and `aMigrationThatWaitsForAStandbyIsJudgedOnceItShows`.

**Cost.** One round trip to the database before each commit, on a connection that stays open.
