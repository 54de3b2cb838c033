# A sink stayed stalled after its oversized row was deleted

Found by an independent tester (a model) of the drivers and connectors.

**How it showed.** A row of 9 MB stalled a sink, rightly. A minute after its delete the topic was still old.

**Cause.** Each try resumed from the bookmark, and met the same record.

**Fix.** `OversizedRecord` remembers the key and version that Kafka refused. Once a later change has that key, the sink writes a snapshot.

**Test.** `SinkTest.aSinkGoesOnOnceItsOversizedRowHasGone`, for the topic's limit and the producer's.

**Cost and what else was tried.** Consumers miss the versions in between. A snapshot at every try would fill the topic with aborted records. The first version kept the latest record that had that failure. A tester of the fix showed that the producer gives it to innocent records too, so the next took the largest. Another tester showed that a longer row may fit once it is compressed. It is now the first refusal of each try, since the producer fails the others only after that. The test has such rows, and failed with the largest.
