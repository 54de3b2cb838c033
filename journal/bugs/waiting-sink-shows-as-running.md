# A sink that waited showed as running, and one to PostgreSQL waited ten minutes

Found by independent testers (models) of the console and of the connectors to PostgreSQL.

**How it showed.** A webhook that never answered showed as running for 61 s. A link to PostgreSQL that fell silent within a write held its sink for 600 s.

**Cause.** A writer reported only between deliveries, and a new try reported its idle versions as success. A statement of a refill may rightly take minutes, so its time-out could not be short.

**Fix.** A webhook shows as stalled after 5 s with no answer, until a delivery succeeds. `WriteWatch` asks PostgreSQL every 5 s, on a second connection, what the writer's session does. It reports a wait for a lock, and ends the connection once both sides have waited for each other for 30 s.

**Test.** `SinksBeyondKafkaTest.aWebhookStallsWhileItsAnswerIsAwaitedAndAny204IsASuccess` and `aWriteThatWaitsShowsAsAStallAndEndsIfItsLinkFallsSilent`.

**Cost.** One short connection for each 5 s of a long delivery. A slow receiver shows as stalled between its answers.
