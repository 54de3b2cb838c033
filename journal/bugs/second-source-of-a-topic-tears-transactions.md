# A second source of a topic tore the first one's transactions

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** Two sources read one topic of three partitions. 500 transfers gave 7 versions with a false total.

**Cause.** A joint commit looked for a transaction's parts once for each of the database's tables. The second source's part of a transaction within that table was taken along without its other partitions.

**Fix.** It looks once for each source.

**Test.** `SourceFamilyTest.aSecondSourceOfATopicTearsNothing`.

**Cost.** None.
