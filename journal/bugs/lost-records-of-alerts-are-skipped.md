# A sink of alerts went on by itself after Kafka had lost its records

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** A broker lost the end of a partition, and kept the bookmark. A sink with `snapshot = 'false'` wrote a snapshot, so a row that had come and gone in that end was in the topic no more.

**Cause.** [The rule for owed changes](sink-of-alerts-skips-changes-at-a-snapshot.md) counted them from the bookmark, which was past the lost records.

**Fix.** `TopicTail.start` stalls such a sink until `accept_gap`. Writing the changes again was not built: each partition needs its own start, which may lie within a version.

**Test.** `test_lost_records_of_alerts_are_skipped` in `testing/known-issues/fixed/`.

**Cost.** The sink needs its operator. So it does if compaction has removed its last tombstone, and it may not read the topic's settings.

## What is left

In a compacted topic, the sink stalls only if a partition now ends before its last record. If other records or markers have taken those offsets, it takes the loss for compaction, and writes a snapshot. `compacted_topic_hides_lost_alerts` shows it.
