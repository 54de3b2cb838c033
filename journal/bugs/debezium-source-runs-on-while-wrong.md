# A Debezium source showed `running` while its table was wrong or frozen

Found by independent testers (models).

**How it showed.** A partitioned table froze, since its changes went to a topic for each partition. A row of 544 kB stopped the connector. Debezium's defaults lost a `TRUNCATE` and turned NULL into a default.
A deferrable key or an index's identity deleted the wrong row. A generated column that was added later, and an array of several dimensions, were NULL. After compaction in a topic with transactions, a placeholder took an old value.

**Cause.** The source knew only its topic, and gave doubtful events the likelier meaning.

**Fix.** It [asks its connector and database](../debezium-checks.md), and stalls at a doubtful event. The example publishes through the root of a partitioned table, and takes records of 64 MiB.

**Test.** `UpstreamChecksTest`, on PostgreSQL 15 and 18, and `DebeziumTest.aPlaceholderAfterRecordsThatWereCompactedAwayStallsTheSource` with a transaction.

**What else was tried.** The design's entry has the options. A reader that stalls forgets which keys the open transaction has created, so its next try would have passed the same delete. A change of key in a transaction that was met in the middle therefore stalls too.
