# A subscription skipped the changes of a table that was a partition for a while

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** Under `FOR ALL TABLES`, a followed table was attached to a new one, written, and detached. The subscription ran on without those writes.

**Cause.** They came under the parent's oid, which is not followed.

**Fix.** PostgreSQL describes the partition just before such a change. The decoder stalls there, and so at every try until a refresh.

**Test.** `SubscriptionTest.aTableThatWasAPartitionForAWhileStallsIt`.

**Cost.** None.
