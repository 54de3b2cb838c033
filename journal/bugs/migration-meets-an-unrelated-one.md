# A migration in a transaction is refused for that of another table

**Found by** a fixer (a model), when `SinkMigrationsTest.anIdleWebhookFollowsAChangeOfTypeOfNullsAndDefaults` failed once.

**How it showed.** A transaction that changes a column's type got `40001`, "a relation was altered by another statement". Only other tests' tables were altered.

**Cause.** Migrations are numbered across the cluster. A step that follows a migration of its own transaction counts only if no other has taken that number (`Migrations.checkAllWereSeenBy`). A commit with no rows is then bound again. One that has sent its rows cannot be, and gets `40001`.

**Not fixed.** Nothing is lost, and the guide tells clients to retry on `40001`. Numbers for each table would mend it, but change the rules of logged commands. That was not tried.

**Test.** `migration_meets_an_unrelated_one`, which is expected to fail.
The connectors' tests share a cluster, and wrongly took it that such a commit is never refused. Their helper now sends a whole transaction again after just this error, as a client must. No assertion has changed. A reviewer (a model) checked that, and found one more such transaction. The helper would also hide a rare such error that a transaction caused itself, which the control of the script would not.
