# Two tables that follow one topic got a transaction in different versions

**Found by** an independent tester (a model) of the connectors.

**How it showed.** Each table had some of the topic's columns. A difference between them that is always 0 was not, for over half of 40 updates.

**Cause.** Sources of one of the database's tables never waited for each other.

**Fix.** They do, as those of different tables do. Each must have the count of events that the transaction's end gives.

**Test.** `SourceFamilyTest.twoTablesOfOneTopicGetATransactionTogether`.

**Cost.** One node reads for both, and one that is stalled or behind holds up the other.
