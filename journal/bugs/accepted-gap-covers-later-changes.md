# An accepted gap at an oversized record covered later changes

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** An operator set `accept_gap` on a Kafka sink with `snapshot = 'false'`, and the oversized row was deleted only later. A row that came and went in between was never sent.

**Cause.** `SinkWriter.writeMissed` wrote nothing up to the snapshot, however much later than the acceptance that was.

**Fix.** It skips only to the accepted version, and writes the changes from there.

**Test.** `SinkTest.anAcceptedGapCoversNoLaterChange`.

**Cost.** An oversized record after the acceptance needs another. With the option `key`, the row's delete is such a record.
