# A bound query saw other sessions' later commits

Found by an independent tester (a model) of the gaps that the manual and the journal admit.

**How it showed.** asyncpg opened a cursor, another session deleted the rows, and the first fetch gave none.

**Cause.** A portal read at its first `Execute`, or before its own session's next write.

**Fix.** Bound queries also start at a `Flush`, and at a `Sync` inside a block, which is when their client hears that they are bound.

**Test.** `WireTest.aBoundQueryDoesNotSeeAnotherSessionsLaterCommit`, which was seen to fail.

**Cost.** Such a query runs even if it is never fetched.
