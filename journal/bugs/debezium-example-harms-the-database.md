# The example's connector broke the database's own writes, and held its WAL

Found by an independent tester (a model).

**How it showed.** `UPDATE` and `DELETE` failed on a table with no key that was made after the connector's start, and on PostgreSQL 18 on any table with a generated column. Writes to another database piled up behind the slot.

**Cause.** Debezium publishes all tables by default, and the example gave each `REPLICA IDENTITY FULL`. A slot moves only when its own database changes.

**Fix.** The example publishes only tables that PostgreSQL can still update, alters none, and has a heartbeat.

**Test.** `UpstreamChecksTest.theDatabasesOwnWritesGoOnAndItsTablesAreNotAltered` and `writesToAnotherDatabaseDoNotPileUpBehindTheSlot`.

**What else was tried.** [The design's entry](../debezium-checks.md#the-example) has the other ways to make the publication. One run still showed 53 MB unconfirmed after 45 s, and we took the heartbeat for broken.
Samples every 5 s in two more runs showed a second burst of that size, some 30 to 50 s after the load and probably from autovacuum, which was confirmed by the next sample or the one after.
