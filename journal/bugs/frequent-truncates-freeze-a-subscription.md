# A table that was truncated often froze its subscription

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** Under `FOR ALL TABLES`, one table was truncated and loaded every 0.1 s. No row of any table came, and the subscription showed as running.

**Cause.** Each truncate began the comparison of rows anew, and each look at the catalog found a newer truncate to wait for.

**Fix.** The tables in doubt are read while all are locked, so no truncate falls between a snapshot and its position. The reader commits there, before it applies the next transaction. A newer file in the catalog is left to the next commit. After 20 tries that settle no further table, the subscription stalls and starts again by itself.
That alone still failed the test. Each truncate also read the table here, so now one that follows another in the same commit does not.
A snapshot for each table by itself was not built, since two tables that are truncated in turn would never be settled at once.

**Test.** `SubscriptionTest.tablesThatAreTruncatedAllTheTimeDoNotHoldUpTheOthers`.

**Cost.** A truncate in the database waits until all tables in doubt are read, and not only its own. The time was not measured.
