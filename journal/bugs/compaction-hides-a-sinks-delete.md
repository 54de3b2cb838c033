# Compaction hid a sink's delete from a `json` or `avro` source

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The source lagged for longer than `delete.retention.ms` and ran on. The deleted row stayed.

**Cause.** `Compaction` checked only `upsert` and `debezium`, but a sink's tombstones delete in every format.

**Fix.** It checks every source whose table has a key.

**Test.** `StallAdviceTest.afterACompactedDelete`.

**Cost.** Such a source also stalls after a long lag on a compacted topic that has no deletes.
