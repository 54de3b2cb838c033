# A source misses what happened between Debezium's snapshot and its creation

**Found by** an independent tester (a model).

**How it showed.** A partition was dropped after the snapshot and before `CREATE SOURCE`. Its rows stayed, and the source showed as running.

**Cause.** The source took the catalog at its creation for its baseline, though the topic's events are older.

**Fix.** Each event has its transaction's id, and each row of the catalog the id that wrote it. `EarlierChanges` lists the followed columns, enum labels, names, unique indexes and publications that are no older than the topic's oldest event.
A dropped partition leaves no row, so a partitioned table whose topic has records is always listed. The source reads on, and shows as stalled until `accept_table`. A harmless `SET DEFAULT` stalls it in vain.

The baseline now also has the `xmin` of each unique index. That shows a replica identity which was changed and put back between two checks.

**Tests.** `UpstreamChecksTest.soDoesOneBetweenTheSnapshotAndTheSourcesCreation`, and the case `toggled` before it.

**What else was weighed,** and not built.

| option | why not |
|---|---|
| Compare the rows with the database's | It needs the right to read them, a scan, and a moment at which both sides have the same transactions |
| Look for the snapshot's topics of partitions that are gone | A partition that was made after the snapshot has none |
| PostgreSQL's count of rows deleted from `pg_inherits` | It lags, a crash resets it, and it does not say which table |

## What is left

An object that is made and dropped between two looks leaves no row in the catalog, and the events name only the root table. To know would take an event trigger in the user's database, or a comparison of all rows, which [came later](debezium-misses-what-leaves-no-trace.md).
The topic and both looks at the catalog are the same as if the row had gone into a default partition and were still there. So no reader of those two can be right in both cases, but by stalling on every partitioned table for ever.
Ids give the order in which transactions began to write, so one that began before the oldest event and altered the table after it passes for older.
