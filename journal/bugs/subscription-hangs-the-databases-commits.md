# A subscription hung the database's commits

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** Under `synchronous_standby_names = '*'`, a transaction that added a column and updated rows never returned.

**Cause.** The commit waited for the subscription to confirm it. The subscription could not see the new column until then, and stalled.

**Fix.** A subscription that has awaited a commit for 1 s, and that the setting admits as a standby, confirms what it has received. A first try asked `pg_stat_replication` and still hung, since that hides `sync_state` from an ordinary user.

**Test.** `SubscriptionTest.aMigrationThatWaitsForAStandbyIsJudgedOnceItShows`.

**Cost.** If the try fails before that transaction is saved, the subscription stalls at the gap until a refresh.

**A stalled standby** still held the commits up. After each failed try, and during a copy, `CommitRelease` now confirms them on a physical stream. That has no slot, so the subscription loses nothing.
It confirms only commits that are a second old, so that it does not overtake a standby that works. Such a commit returns with no second copy. `SubscriptionTest.asAStalledStandbyItHoldsUpNoCommitAndLosesNone` shows it.

## What was left

A cluster that is down can confirm nothing. A disabled subscription could, but it would have to keep connecting to a database that it was told to leave alone, also in each cluster that is restored from a backup. `disabled_standby_holds_commits` shows it.

## Refused instead

Both fixes hid a loss. The setting says that a commit may return only once a standby has it, and they let commits return that nobody had. A failover then loses what the client was told is saved.

**Fix.** A subscription does not stream while the setting admits it. `CommitRelease` and the early confirmation are gone. The setting is read at the definition, before each replication connection, at the look every 2 s, and before each commit, since what is committed is then confirmed.
It is split into names as PostgreSQL does it, so `"dunlin-2"` is not refused. The old pattern matched that, which did no harm while it only released commits.

**Chosen against.** Another `application_name` does not escape `*`. A stream that confirms nothing is never chosen as a standby, but its slot would keep all WAL.

**Test.** `SubscriptionTest.itIsNeverASynchronousStandby`, seen to fail.

**Cost.** One more round trip for each commit, which was not measured. A database whose only standby was the subscription holds its commits until the setting is changed.
