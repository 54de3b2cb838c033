# A second Debezium snapshot left deleted rows in the table

Found by an independent tester (a model) of the drivers and connectors.

**How it showed.** Connect was killed before it had saved its place, and a row was deleted meanwhile. It took a new snapshot, and the row stayed in Dunlin.

**Cause.** A snapshot's reads were plain upserts.

**Fix.** A snapshot that begins while the table has rows stalls the source. It goes on once the table is empty, or by `start_offsets`.

**Test.** `DebeziumTest.anotherSnapshotWaitsUntilTheTableIsEmpty`.

**Cost and what else was tried.** An operator is needed, also for a blocking snapshot that was asked for, and for a second source whose first snapshot is not at its start. Emptying the table unasked would be wrong for a snapshot with a filter. A snapshot of one row has no mark, and is missed if the reader starts just before it.
