# An ordinary `DELETE` stalled a subscription for good

Found by an independent tester (a model) of the connectors to PostgreSQL.

**How it showed.** A `DELETE` of 7,000 rows of 1.6 kB gave an internal error at every try, on heaps of 256 MB.

**Cause.** The reader weighed only the keys that it was sent, and made one plain commit. The shards weigh the old rows, and refused it.

**Fix.** A plain commit keeps its rows until it is saved. If it fails, it is repeated through the workspace, which reads the old rows and stages what is too large. The saved position keeps it from counting twice.

**Test.** `SubscriptionMemoryTest.aDeleteOfRowsThatOutweighAnEpochGoesThrough`.

**Cost.** Such a transaction is sent twice.
