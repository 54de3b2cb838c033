# `flush()` returned before a `TableWriter`'s future told of its failure

Found by an independent tester (a model) of the clients.

**How it showed.** After a flush, about one refused row in ten still had a future that was not done.

**Cause.** The flush waited for the write's own future, and the caller's followed from it.

**Fix.** It waits for the caller's too.

**Test.** `JavaClientTest.aWritersFuturesAreSettledWhenFlushReturns`, which rests on a race, and so tries 500 times.

**Cost and what else was tried.** None. Callbacks may still be running, as with any `CompletableFuture`. Waiting for them would deadlock one that calls `flush()`.
