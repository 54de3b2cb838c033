# Many sources with large records stopped nodes

**Found by** an independent tester (a model) of the admitted limits.

**How it showed.** With 300 sources, ten records of 900 kB ran a node out of heap in half of the runs.

**Cause.** Each consumer asks for little, but a broker always sends a producer's batch whole. Nothing counted those.

**Fix.** `LargeAnswers` gives such answers their memory in turn, and the others wait in their sockets. Kafka's client has a hook for that, but no setting, so it is set by reflection. A limit on the number of sources would not do, since no count is safe for every size of batch.
That alone failed its test. A consumer keeps its last answer until the next comes, so it is now made to drop it, and decoders drop their last record.
A Debezium reader within a transaction does not wait, or readers could wait for each other.

**Test.** `SmallNodeTest.batchesThatAreLargerThanWasAskedForWaitForRoom` and `LargeAnswersTest`.

**Cost.** With very many sources, a fetch from a silent broker takes 60 s to fail, and not 10 s.
