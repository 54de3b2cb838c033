# A sink's keys changed partitions

Found by an independent tester (a model) of the connectors.

**How it showed.** After a topic grew and its sink was created again, 13 of 20 keys ended differently in two partitions.

**Cause.** The count of partitions came from the topic's shape at each `CREATE` and each start.

**Fix.** The bookmark holds the count. A snapshot reads the topic anyway, and takes a count that puts each of the sink's records where it is.

**Test.** `SinkTest.aSinkThatIsCreatedAgainLeavesKeysInTheirPartitions`.

**Cost and what else was tried.** None. A header with the count would not have covered topics that are already written.
