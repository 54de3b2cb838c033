# A source that started at a time read earlier records

**Found by** an independent tester (a model) of the connectors.

**How it showed.** An earlier Kafka transaction was open at `CREATE SOURCE`, and all records since its start were read.

**Cause.** `SourceStart` asked only for committed offsets.

**Fix.** It asks for all, both for the time and for the ends of partitions with no later record.

**Test.** `SourceTest.aStartAtATimeLeavesOutEarlierRecordsBehindAnOpenTransaction`.

**Cost.** None.
