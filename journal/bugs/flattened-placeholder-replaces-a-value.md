# Under `upsert`, Debezium's placeholder replaced a large value

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A connector flattened its records. An update of another column turned a long text into `__debezium_unavailable_value`.

**Cause.** Only the format `debezium` looked for placeholders.

**Fix.** Every format does for a table with a key, with the same checks of earlier rejects and of compaction.

**Test.** `CorrectionsTest.aPlaceholderInAFlattenedRecordKeepsTheStoredValue`.

**Cost.** A source cannot store that text in such a table.
