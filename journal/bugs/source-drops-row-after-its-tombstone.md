# A source dropped a row that followed its tombstone

Found by an independent tester (a model) of the connectors.

**How it showed.** With `timestamp_column` as the revision, 1,500 tombstones and then the same keys, all with one timestamp, left 1,000 rows and no reject. So did one record of a later millisecond in between.

**Cause.** A tombstone beats its own revision, so the reader added a microsecond after each delete. That count ran out at 1,000, and was forgotten at any later millisecond.

**Fix.** The count is gone. Such a source's rows are logged with `winsTies`, and then beat a tombstone of their own revision. Shards already take a partition's rows in order and once.

**Test.** `SourceTest.aRowBeatsItsTombstoneHoweverManyRecordsShareTheMillisecond`.

**Cost and what else was tried.** A new kind of logged mutation (tag 9). Old ones replay as they did. A count for each millisecond would still run out, and one for each key would need the tombstones, which a reader cannot see. Between two partitions, a tie now goes to whichever is read later.
