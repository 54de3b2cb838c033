# A lone `UPDATE` gets `40001` if its driver sends `Flush` before `Sync`

**Found by** an independent tester (a model) of the drivers.

**How it showed.** With pg8000, two thirds of the updates of one counter failed.

**Cause.** A statement counted as the last of its request only if the very next message was `Sync`, so it ran as a transaction.

**Fix.** The session looks past a `Flush`, if more has already arrived.

**Tests.** `RequestsTest.aLoneWriteWithAFlushBeforeItsSyncIsNoTransaction`.

**Cost.** None. A `Sync` that comes in a later packet is not waited for.
