# A sink of alerts went on by itself after Kafka had lost its records

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** A broker lost the end of a partition, and kept the bookmark. A sink with `snapshot = 'false'` wrote a snapshot, so a row that had come and gone in that end was in the topic no more.

**Cause.** [The rule for owed changes](sink-of-alerts-skips-changes-at-a-snapshot.md) counted them from the bookmark, which was past the lost records.

**Fix.** `TopicTail.start` stalls such a sink until `accept_gap`. Writing the changes again was not built: each partition needs its own start, which may lie within a version.

**Test.** `test_lost_records_of_alerts_are_skipped` in `testing/known-issues/fixed/`.

**Cost.** The sink needs its operator. So it does if compaction has removed its last tombstone, and it may not read the topic's settings.

## In a compacted topic

Compaction can remove a sink's last record too, and that must not stall it. So the first fix stalled there only if a partition now ended before that record. If other records or markers had taken its offset, the sink took the loss for compaction. A fixer (a model) listed that as open.

**Fix.** The bookmark now says of each last record whether it is a tombstone, and of what time. A missing one counts as compacted only if it is a tombstone older than `delete.retention.ms`, and no other record has its offset.

A marker cannot be told from a gap by a consumer. If it took the offset of so old a tombstone, the snapshot leaves the topic as compaction could have left it. A bookmark of `5074c773` has no time, and counts as old until the sink next writes to that partition.

**Test.** `test_compacted_topic_hides_lost_alerts` in `testing/known-issues/fixed/`. Its control has Kafka remove a real tombstone.

**Cost.** The sink also stalls if another writer uses the key of its last record, and compaction removes that.
