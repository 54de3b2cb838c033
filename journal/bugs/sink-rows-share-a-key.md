# Two rows of a view shared one key in a sink's topic

Found by an independent tester (a model) of the connectors.

**How it showed.** JSON's `null` and SQL's NULL had one key, so the tombstone of one removed the other. So did two errors with the same cells.

**Cause.** Both nulls are written alike. Errors that stand alone are a multiset, and a topic is a map.

**Fix.** A key with JSON's `null` gets one more field. `StandingErrors` counts the errors of each key, and writes only the first one's coming and the last one's going. The counts are in the bookmark.

**Test.** `SinkTest.rowsThatAreWrittenAlikeDoNotRemoveEachOther`.

**Cost and what else was tried.** With over 100 different errors, a new writer takes a snapshot. Numbering the copies in the key would have put a million records in the topic for a million equal errors.
