# A subscription hung the database's commits

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** Under `synchronous_standby_names = '*'`, a transaction that added a column and updated rows never returned.

**Cause.** The commit waited for the subscription to confirm it. The subscription could not see the new column until then, and stalled.

**Fix.** A subscription that has awaited a commit for 1 s, and that the setting admits as a standby, confirms what it has received. A first try asked `pg_stat_replication` and still hung, since that hides `sync_state` from an ordinary user. PostgreSQL has no way to release the commit without moving the slot.

**Test.** `SubscriptionTest.aMigrationThatWaitsForAStandbyIsJudgedOnceItShows`.

**Cost.** If the try fails before that transaction is saved, the subscription stalls at the gap until a refresh. A standby that is stalled or disabled still holds the commits up.
