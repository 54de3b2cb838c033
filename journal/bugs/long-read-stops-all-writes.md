# A long read stops all writes

**How it showed.** With 121 million payments on a shard, a `SELECT` of the last minute took 68 s, and every payment was refused for the last 28. `SELECT * FROM payments LIMIT 2` gave no answer in 40 s.

**Cause.** A read held its version, and so the memtables and the deferred input of all 3,000 views. Writes were refused by the sum of both, while the guard that should have failed the read weighed only the memtables.
The read was long because its bound on the time never reached the scan, and because a `LIMIT` was a rank over all rows.

**Fix.** A scan pins only its own stores, and the shard forgets the version. A table's scan skips runs by time, and a `LIMIT` with no order ends it once a shard has enough rows. The guard, which now serves only lookups and subscribers that catch up, weighs the same sum as the refusals.

**Test.** `LargeHistoryTest`, which counts the bytes that are read, and `PinnedRowsTest`.

**What else was considered.** Mending the guard alone refused no write, but then no long read could ever finish under load.
