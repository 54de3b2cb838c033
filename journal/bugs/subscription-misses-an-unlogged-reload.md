# A reload through `SET UNLOGGED` lost its rows

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** One transaction truncated a table, made it unlogged, loaded it and made it logged. Only the truncate was applied.

**Cause.** Any new file of the truncating transaction counted as explained. The catalog does not tell the two apart.

**Fix.** `ReloadChecks` counts the rows that the transaction has left in the database, and stalls if more are there than were sent. It still misses unlogged updates or deletes of rows that the same transaction had sent, and a load that later deletes outweigh before the count.

**Test.** `SubscriptionTest.aReloadThatIsNotLoggedStallsIt`.

**Cost.** One scan in the database after each truncate of a table that could be made unlogged.
