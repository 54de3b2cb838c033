# A second Debezium snapshot left deleted rows in the table

Found by an independent tester (a model) of the drivers and connectors.

**How it showed.** Connect was killed before it had saved its place, and a row was deleted meanwhile. It took a new snapshot, and the row stayed in Dunlin.

**Cause.** A snapshot's reads were plain upserts.

**Fix.** A snapshot that begins after the source's start stalls it. It goes on by `start_offsets`.

**Test.** `DebeziumTest.anotherSnapshotStallsTheSource`.

**Cost and what else was tried.** An operator is needed, also for a blocking snapshot that was asked for, and for a second source whose first snapshot is not at its start. Emptying the table unasked would be wrong for a snapshot with a filter. The first fix always advised emptying the table. A new tester (a model) lost rows by that with several partitions, and with a revision column, so those cases now get other advice. It also went on by itself once the table was empty, and after a crash asked for that again, when the shards had already passed the rows. Only the logged `ALTER` now lets it go on. It also forgot at each retry what had come before a snapshot with no mark, as one of a single row is. Every new reader, on any node, now takes its mark from the record before its start, and assumes no snapshot if Kafka no longer has that. `anotherSnapshotOfOneRowStallsAndAdvisesNoEmptyingThatWouldLoseRows` covers these.

A later reading (by a model) found that a snapshot of one row still passed for the end of one that was cut off. Two reads of different transactions now always belong to two snapshots (`SnapshotMarkTest`).
