# A sink that stalled at an oversized record did not say how to go on

Found by a model that worked on the sinks.

**How it showed.** Kafka refused a record as too large. A sink with `snapshot = 'false'` stayed stalled after the row had changed, and its `last_error` had only Kafka's words.

**Cause.** [That stall](sink-of-alerts-skips-changes-at-a-snapshot.md) came from the producer's own exception, which passed none of the places that add advice.

**Fix.** A try that ends in that refusal says to raise the limit or change the row, and names `accept_gap` if the sink will need it.

**Test.** `SinkTest.aSinkWithNoSnapshotSkipsNothingForAnOversizedRow`.

**Cost.** None.
