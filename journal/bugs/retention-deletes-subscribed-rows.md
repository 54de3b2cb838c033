# A retention deleted a subscription's rows

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** Rows expired, and the subscription stalled. After `RESET (retention)` it ran on without them.

**Cause.** Only the reader checked for a retention, afterwards.

**Fix.** The catalog refuses a retention on a subscription's table, from level 8 on.

**Test.** `SubscriptionTest.itsTableTakesNoRetention`.

**Cost.** None.
