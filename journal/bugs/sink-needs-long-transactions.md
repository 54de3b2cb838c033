# No sink worked on a broker that allows only short transactions

Found by an independent tester (a model) of the clients.

**How it showed.** With `transaction.max.timeout.ms=300000`, every sink stalled.

**Cause.** The sink always asked for 15 minutes.

**Fix.** It halves that until the broker agrees.

**Test.** The tests' broker now allows five minutes, so every test of a sink shows it.

**Cost and what else was tried.** A few more calls at a start. Reading the broker's setting would need a right on the whole cluster.
