# A large cluster's backup ended at a short fault of S3

**Found by** an independent tester (a model), with a mock of S3.

**How it showed.** With 30 cores a node, three seconds of `500` ended a backup. With one core it was saved.

**Cause.** The SDK has a circuit breaker: one budget of retries for the whole client, which 32 workers empty with their first retries. Its pauses are also random from zero up, so twelve attempts lasted about 43 s on average by their sum, and not the minute that the code claimed.

**Fix.** The breaker is off, and the pauses are fixed: 23 attempts take 70 s. Backup and restore share that client.

**Test.** `S3FaultsTest` has 48 workers read and write through a minute of six kinds of fault.

**Cost.** An endpoint that refuses connections is reported only after 70 s.
