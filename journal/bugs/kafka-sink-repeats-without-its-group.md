# A Kafka sink repeated its versions after its group was deleted

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** A sink with `snapshot = 'false'` wrote all its versions a second time.

**Cause.** A missing bookmark was taken for a new sink.

**Fix.** A sink whose saved progress is past its start writes a snapshot instead.

**Test.** `SinkTest.aSinkWithNoSnapshotRepeatsNothingOnceItsGroupIsDeleted`.

**Cost.** None.
