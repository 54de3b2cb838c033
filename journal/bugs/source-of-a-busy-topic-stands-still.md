# A source of a busy topic stood still, and showed as running

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A producer wrote while a source was created, or while its topic was doubled. All partitions stopped for good, with no error.

**Cause.** `BacklogBarrier` paused a partition at its backlog's end. The reader then saw a new connection, dropped its batch and sought back. The pause stayed, so the backlog was never saved. Nothing compared progress with lag.

**Fix.** No pause is remembered. Before each batch, the reader works them out from the consumer's positions.
`Standstill` shows a partition as stalled if it has unread records and does not move, whatever the cause. During a scan of its backlog, a source shows as starting.

**Test.** `BusyTopicTest` is seeded, and its producer never pauses. Before the fix, its table stayed empty. Also `GrowthTest.aPartitionThatWaitsInVainShowsAsStalled` and `StandstillTest`.

**Were the earlier races in `GrowthTest` this deadlock?** By reading, no. It takes a record beyond the scanned ends. The topic that gave [5,117 of 6,000 rows](test-producer-loses-its-first-batch.md) got none after its source was created.
In the races before a stall, the source had been created on an empty topic, and so had no barrier yet.

**Cost.** A reader with a waiting partition reads the progress table once more each second.
