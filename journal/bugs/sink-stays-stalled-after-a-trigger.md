# A row that a trigger refused stalled a sink after it was right

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** A trigger raised an error for one row. The sink repeated that change for as long as changes were kept.

**Cause.** Only three classes of error counted as refusals.

**Fix.** Every error brings a snapshot, but for those of connections, locks and resources.

**Test.** `SinksBeyondKafkaTest.aRefillSwapsUniqueValuesAndPassesARowThatATriggerRefused`.

**Cost.** A missing grant may now bring a refill too.
