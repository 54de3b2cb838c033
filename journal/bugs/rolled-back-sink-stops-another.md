# A `CREATE SINK` that was rolled back stopped another sink

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** `BEGIN; DROP SINK k; CREATE SINK renamed ...; ROLLBACK` on an empty table stalled `k` for good.

**Cause.** The statement handed the table over before anything was logged.

**Fix.** A writer that has delivered nothing yet takes the table, if that is empty.

**Test.** `SinksBeyondKafkaTest.onlyASinkThatIsCommittedTakesAnothersTable`.

**Cost.** None.
