# A Kafka sink's new snapshot deleted every row at its consumer

Found by an independent tester (a model) of what Dunlin assumes of other systems.

**How it showed.** A replace reordered the key's columns, or `payid` became `pay_id`. A consumer that parses keys ended with 0 of 20 rows.

**Cause.** The old keys had other bytes, so they got tombstones after the new rows. To the consumer they were the same keys.

**Fix.** After a change of layout, each key in the topic is read with today's columns and written again. Those that come out otherwise get their tombstones first, with a lower version. If one could be taken for a new key and the topic has several partitions, the sink stalls, as for Avro. Tombstones first are not enough there, since a consumer reads partitions in any order.

**Test.** `SinkMigrationsTest`, the cases `key_*`, with one partition and with three.

**Cost.** Such a change now needs a new topic, also if all consumers compare keys as bytes.
