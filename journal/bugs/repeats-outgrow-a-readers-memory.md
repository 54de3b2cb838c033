# A killed connector's repeats stall its source

**Found by** an independent tester (a model) of the fixes of sources.

**How it showed.** Connect was killed 600 small transactions after it had saved its offsets. The source stalled for good, at a transaction "too large for the memory".

**Cause.** All repeats were held as one transaction.

**Fix.** An event is skipped if the topic has its original. [The options](../debezium-whole-transactions.md) say why a place in the WAL is not enough.

**Test.** `DebeziumTransactionsTest.repeatsNeedNotFitTheMemory`. `anEventThatTheFirstSendingLostIsSavedWithAllLaterOnes` guards against skipping too much.

**Cost.** The originals are fetched and parsed again, by a second consumer. It was not measured.
