# A sink sent a wrong value after a column's name was reused twice

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** A webhook was down while (1, 5) was inserted, and `x` was dropped and added twice. The insert came with `x: null`, and no stall.

**Cause.** `ReusedNames` [compared an unfilled cell](change-of-type-stalls-a-sink-at-nulls.md) only with the previous column of its name, which had not existed at the insert either.

**Fix.** It goes back through the name's columns until one is filled, and all on the way must agree.

**Test.** `SinkMigrationsTest.aWebhookThatIsBehindTwoReusesOfANameStalls`.

**Cost.** From reading: a second change of type can need `accept_gap` if a changed row has become NULL or the default since the first.
