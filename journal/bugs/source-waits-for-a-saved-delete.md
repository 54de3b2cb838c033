# A source waited for a delete that another had saved

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** One Debezium source was ahead of another, and its last record was a tombstone. After an upgrade, the other stalled at their shared transaction.

**Cause.** A new reader learns how far it has come from its last record, and a tombstone names no transaction.

**Fix.** It reads back to the last event before the tombstone.

**Test.** `SourceFamilyTest.noSourceWaitsForADeleteThatAnotherHasSaved`.

**Cost.** One more fetch when a reader starts after a tombstone.
