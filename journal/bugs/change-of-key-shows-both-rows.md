# A change of key showed both rows

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** An `UPDATE` changed the key of a row with a large value, which Debezium does not send. One version had the row under both keys.

**Cause.** The new row was saved ahead of its wave, in case only some shards got the wave. That was done even for a wave that is saved in one version.

**Fix.** A wave of whole transactions has no row ahead, unless it lacks the create or that is rejected. A first try did so for every guarded wave, and failed the test of dying readers, whose model tears those.

**Test.** `WavesTest.aTransactionsChangeOfKeyIsSavedInOneVersion`.

**Cost.** None.
