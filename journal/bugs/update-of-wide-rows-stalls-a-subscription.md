# An `UPDATE` beside large values stalled a subscription for good

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** An update of one number in 400 rows of 256 kB was refused for lack of memory at every try.

**Cause.** PostgreSQL leaves out the large values that did not change. The reader fetched all their rows at once.

**Fix.** The workspace hands them over in its own bounded steps. The completed rows wait on the disk until all are read, since one may move to another's key.

**Test.** `SubscriptionMemoryTest.smallChangesOfManyWideRowsGoThrough`.

**Cost.** Those rows pass through a scratch file.
