# A write in a transaction misses a row that was acknowledged before it

**Found by** two independent testers (models), of the write path and of the limits that the docs admitted.

**How it showed.** An `UPDATE` after a `Flush` gave `UPDATE 0` for a row that another client had just saved. `INSERT ... SELECT` of no table skipped a key that had just been deleted.

**Cause.** A fresh read was shared for 200 ms, on the belief that all statements of a request are sent before any is answered. And a query of no table, which asks no shard, counted as a fresh read.

**Fix.** `FreshRead` notes how many of the client's bytes had arrived when the read began, and serves only the statements within those. A query of no table counts for nothing, and no longer fixes a mistyped `min_version` in the session.

**Tests.** `RequestsTest.aWriteInAPipelineSeesWhatWasSavedBeforeItWasSent` and `aWriteFromAQueryOfNoTableSeesWhatWasSavedBeforeIt`.

**Cost.** A pipeline that comes slowly makes more fresh reads. Not measured.
