# A sink stayed stalled after a broker was killed, even if it was created again

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** After `kill -9` of the broker during a commit, one sink of many timed out on its bookmark at each try. It took a race, and showed five times.

**Cause.** Kafka 4.4.0 completed the transaction with no marker in `__consumer_offsets`, so the bookmark stayed pending, and the sink waited for it.

**Fix.** If the group's broker answers before and after that wait, the bookmark is in doubt, and the sink writes a snapshot. Its commit puts a marker there.

**Test.** `SinkTest.aSinkWhoseBookmarkIsHeldBackWritesASnapshot`, with an open transaction in place of the lost marker. The race itself was not seen again, so that the commit clears it is known only from Kafka's design.

**Cost and what else was tried.** One more request at each start of a sink. Resuming from the last settled bookmark would repeat records. A marker that is lost in the sink's own topic was not tried.
