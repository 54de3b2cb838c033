# A source dropped a record behind the horizon, and listed no reject

**How it showed.** A table's retention was made longer. A Kafka record then had a time inside the new retention, but before the horizon that the old one had left.
It was in neither the table nor the rejects.

**Cause.** Only the reader judges a record's age, and it used the cluster's clock alone. The shard leaves out every row before the horizon.
The horizon is also ahead of that clock while a node knows no agreed time, or after clocks were set back.

**Fix.** `Horizons.clockFor` gives the later of the two. Sources, uploads and the gateway's choice of a dry run all use it. A reader asks when a batch's first record comes,
not before it waits for one. A gateway publishes the horizons before a new catalog, so a retention that is reset and set again does not meet the old horizon.
A subscription to PostgreSQL needs nothing: it stalls at a table with a retention, and the shards judge its commits.

A row that was in time when it was read, and expires on its way to the shard, is still not listed. It counts as stored and expired.

**Not chosen.** The shard could refuse the batch, and the reader read it again. But a logged record must replay as it first did, and a backlog that lies across the horizon would be refused over and over.

**Test.** `CorrectionsTest.aRecordBehindTheHorizonIsListedAfterTheRetentionHasGrown` found no reject without the fix.
