# A source rejects a good record for a row that a large write has deleted

**Found by** an independent tester (a model) of the clients and connectors, as a place that [an earlier fix](write-is-refused-for-a-staged-row.md) had missed.

**How it showed.** A large `DELETE` was committed, and its rows still moved. Twenty records for its keys left a column out. All became rejects, since they "would wipe" a stored value. An `INSERT` and a `POST` of the like waited, and were saved.

**Cause.** A source judges such a record by its own read of the table, before any shard sees it. That read took no notice of committed stages. Nor did the reads for a change of key, a value that Debezium did not send, or a truncate.

**Fix.** `SettledReads` makes all of them. If a read's version has a committed stage of the table, it waits and reads again. A lookup waits only for its own keys, and a truncate for the whole write.

**Test.** `SettledReadsTest`, of which two cases failed with the wait left out. The tester's script then saved 20 of 20.

**A regression.** An independent tester (a model) of the fix sent a record with no key. Its trial got `23502`, which stalled the source until the large write had ended. Such keys are no longer looked up. `aKeyWithANullIsNotWaitedFor` failed before that.

**Cost.** While a large write moves rows of its table, each of a source's lookups takes a trial and a second read. It was not timed.
