# A subscription hung the database's commits

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** Under `synchronous_standby_names = '*'`, a transaction that added a column and updated rows never returned.

**Cause.** The commit waited for the subscription to confirm it. The subscription could not see the new column until then, and stalled.

**Fix.** A subscription that has awaited a commit for 1 s, and that the setting admits as a standby, confirms what it has received. A first try asked `pg_stat_replication` and still hung, since that hides `sync_state` from an ordinary user.

**Test.** `SubscriptionTest.aMigrationThatWaitsForAStandbyIsJudgedOnceItShows`.

**Cost.** If the try fails before that transaction is saved, the subscription stalls at the gap until a refresh.

**A stalled standby** still held the commits up. After each failed try, and during a copy, `CommitRelease` now confirms them on a physical stream. That has no slot, so the subscription loses nothing.
It confirms only commits that are a second old, so that it does not overtake a standby that works. Such a commit returns with no second copy. `SubscriptionTest.asAStalledStandbyItHoldsUpNoCommitAndLosesNone` shows it.

## What is left

A cluster that is down can confirm nothing. A disabled subscription could, but it would have to keep connecting to a database that it was told to leave alone, also in each cluster that is restored from a backup. `disabled_standby_holds_commits` shows it.
