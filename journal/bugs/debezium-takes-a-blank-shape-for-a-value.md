# A row with a `NOT NULL` point stays after its delete

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A table with a `point NOT NULL` column was made after the connector's start, so it had not been given `REPLICA IDENTITY FULL` yet. One transaction inserted a row and deleted it. The row stayed in Dunlin, and the delete was a reject that spoke of a deferrable key.

**Cause.** Debezium puts a filler in each `NOT NULL` column that PostgreSQL did not send. `ReplicaIdentity` did not know a point's, took it for the row's value, and so took the delete for one of [a twin](debezium-deletes-the-wrong-row.md).

**Fix.** The list had been written from the common types. Now a real Debezium was made to send the fillers of 40 types in three sets of modes. Unknown were those of all seven geometric types, a date in the mode `isostring`, and all times in the mode `structured`.
They are added, and so is PostGIS's, from Debezium's source. That one has not been run.

**Test.** `ReplicaIdentityTest` has those fillers. Sixteen of its cases failed without the fix.

**Cost.** None was measured. A cell that truly has such a value no longer helps to tell two rows apart.
