# `dunlin_sinks` said version 0 beside a later version's rows

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** It did so through any stall on a bad row, and through each refill.

**Cause.** The version 0 stood for "needs a snapshot".

**Fix.** A mark in `stream` says that, and the version changes only with the rows.

**Test.** `SinksBeyondKafkaTest.aRefillLeavesTheRowsThatOtherTablesReferTo`.

**Cost.** None.
