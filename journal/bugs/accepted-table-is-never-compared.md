# A partitioned table's rows are never compared

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** By reading, and then in a test: a false value in a partitioned table's topic never showed.

**Cause.** The first comparison waits until the source has no doubt. A partitioned table always starts with one, and `accept_table` cleared the comparison along with it.

**Fix.** Only a comparison that has ended clears `COMPARISON_DUE`, with or without a difference.

**Test.** `UpstreamChecksTest.soDoesOneInATableThatWasAcceptedBeforeItsRowsWereCompared`.

**Cost.** A table that is accepted with wrong rows may need accepting once more.
