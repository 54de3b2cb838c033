# Java's `close()` cuts off a write whose future has a time-out

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** The caller put `orTimeout` on a write's future, and a node paused. `close()` returned, and the write was never sent.

**Cause.** The client waited on the very future that it had handed out.

**Fix.** It also waits on one of its own. That ends before the caller's, so that a callback may flush.

**Test.** `ClientFaultsTest.aFlushWaitsForAWriteWhoseFutureTheCallerHasEnded`, seen to fail.

**Cost.** One more future for each write.
