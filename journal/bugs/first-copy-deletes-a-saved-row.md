# A subscription's first copy deleted a saved row

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** An `INSERT` succeeded while `CREATE SUBSCRIPTION` waited for its slot. The copy deleted the row.

**Cause.** The table was found empty only before that wait.

**Fix.** The reader looks again before a table's first copy, when writes are refused, and stalls if it has rows.

**Test.** `SubscriptionTest.aRowThatIsSavedWhileItIsCreatedStays`.

**Cost.** None.
