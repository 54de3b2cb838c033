# A consumer of uncommitted records kept the rows of a snapshot that failed

Found by an independent tester (a model) of the connectors.

**How it showed.** A sink's first snapshot failed, rows were deleted, and the next one worked. A consumer that followed the manual's rule for `read_uncommitted` kept the deleted rows.

**Cause.** A snapshot looked only among committed records for the keys that need a tombstone.

**Fix.** `TopicKeys` reads the topic again, for keys with a value in a version past the last committed one.

**Test.** `SinkTest.aSnapshotRemovesTheRowsOfOneThatFailed`.

**Cost and what else was tried.** A snapshot reads its topic twice. One pass cannot do, since a consumer is not told which records were aborted.
