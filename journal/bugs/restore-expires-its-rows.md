# A backup that was older than its retention restored to an empty table

**Found by** an independent tester (a model).

**How it showed.** The restore reported success, and within a second none of the table's 1,000 rows was left.

**Cause.** The restored table had its retention at once, and the horizon followed the clock. A backup is mostly wanted long after it was taken, so this was the usual case.

**Fix.** A retention can be paused, by the table option `expiry_paused`. The command pauses every table's in the catalog that it restores, and prints the statement that ends the pause. `--expire` leaves it out.
The catalog ignores a step of a paused table's horizon, and a shard ignores a sweep of it, so a record that was logged just before the pause does nothing.

Copies of folders had the same loss. `accept-copy` now leaves an order to pause, which the node logs once it is ready. Until then it offers no room for expiry, which holds every horizon.

**Chosen against.**

- Restoring with no retention. The operator would have to know the old one, the windows that had left would come back in part, and setting it again can rebuild views.
- Pausing only if rows are overdue. Rows age while the views are built, so that would be a race, and a second rule.
- A pause of the whole cluster. It needs a statement and a system table of its own, while a table's option shows in `\d+` and `pg_dump` with no new code.

**Test.** `BackupCommandTest.aBackupThatIsOlderThanItsRetentionKeepsItsRowsUntilTheyAreLetGo`, `CopiedFoldersTest.copiesThatAreOlderThanARetentionKeepTheirRows`, and two cases of `RetentionTest`.

**Cost.** A restored table grows until its pause is ended, and nothing but the command's output and the table's options says so.
