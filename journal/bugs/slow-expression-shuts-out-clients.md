# Slow expressions on a session's thread shut out all clients of its node

**Found by** an independent tester (a model) of stress.

**How it showed.** Two slow regular expressions, in a `CHECK`, in an `UPDATE` of a transaction or in `RETURNING`, held up `SELECT 1` for over 30 s, and ignored time-outs.

**Cause.** They ran with no meter on the session's virtual thread, which nothing preempts.

**Fix.** They take turns, as constants did, and stop at a cancel. The gateway's checks of a commit and of rows that come by no statement take turns too.

**Tests.** `StatementLimitsTest.aSlowExpressionOnTheSessionsThreadStopsAtItsTimeOut`.

**Cost.** Such work pauses for 1 ms after each 5. A time-out in the `RETURNING` of a saved write gives `40003`.

**Left.** A query of the PostgreSQL catalog of tens of millions of steps still keeps its thread for seconds.
