# A slow `CHECK`, or one cast, stops the cluster at each start

**Found by** an independent tester (a model) who tried the known issues, and another of access rules.

**How it showed.** One `UPDATE` of one row ran a `CHECK` for minutes, or filled the heap in a cast to `JSONB`. It was in the log, so each replay did the same.

**Cause.** A write of one row was tried only if it called a function from a list.

**Fix.** Every write that computes on its shard is tried under the meter. So are the `CHECK`s that the gateway runs.

**Test.** `WritesTest.evenOneRowIsTriedIfItsShardComputes`.

**Cost.** One more round trip for an `UPDATE`, `DELETE` or upsert of one row.
