# A subscription skipped a version, and went on

**Found by** the connectors' `ChaosTest`, once, on a machine with a load of 250 on 32 cores.

**How it showed.** A node was paused for 2.5 s and voted out. A `COPY (SUBSCRIBE ...)` on it got a progress row for version 144 when the node woke, and version 146 once it was back. The row that 145 had inserted never came, and there was no error.

**Cause.** The node finished version 145 just after it woke, and learned a moment later that it was out. `ClientSubscription` took that version from the engine, asked for the catalog to check the names, and got `57P03`.
Before it reports an error, `SubscriptionRows` sends a progress row for the last version that had none. It then asked for the next changes, and expected the same error again. The engine's errors do repeat, but this one had used the version up. Format 8's release has the same code.

**Fix.** A session keeps a failed result, and never asks for another. The client gets the error, and resumes after 144.

**Test.** `TroubledClusterTest.aSubscriptionThatHasFailedAtAVersionDoesNotGoOnAfterIt`, which shows the same rows without the fix.

**What failed.** About 80 pauses of real nodes under subscribers did not show it again, so the cause is known from the record and the test. Restarting the run's folders showed that the shards had kept version 145.
We first suspected the feed, the kept changes and a stale standby. The simulator covers all of those, and not the sessions.

**Cost.** None.
