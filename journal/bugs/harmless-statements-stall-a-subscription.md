# Harmless statements stalled a subscription

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** A truncate in a savepoint, before a `GRANT` or beside another table each needed a refresh. So did a column added after a dropped one, an empty table that was attached, and any write to a partition under a column list.

**Cause.** In four cases the catalog looks the same as after a loss. In the others the decoder took a truncate's second table for a partition, or checked a partition's columns, which PostgreSQL picks by the wrong numbers.

**Fix.** Such doubts are settled by [comparing the rows](subscription-misses-an-unlogged-reload.md), which also lets a `VACUUM FULL` pass. A description counts as a partition's only before the change of a row, and only its replica identity is checked.

**Test.** `SubscriptionTest.statementsWhoseChangesAreAllSentDoNotStallIt`.

**Cost.** The table is read from the database at each such doubt.
