# Of two racing `CREATE SUBSCRIPTION`s, the loser dropped the winner's slot

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** One got `42P07`, and the other's subscription stalled with its slot gone.

**Cause.** Both derive one name for the slot. The loser failed to create a table, and cleaned up.

**Fix.** A missing table is created only if it is still missing.

**Test.** `SubscriptionTest.twoThatCreateItAtOnceLeaveOneThatWorks`.

**Cost.** None.
