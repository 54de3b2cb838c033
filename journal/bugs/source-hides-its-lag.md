# A source that is held up shows `running`, with no lag

**Found by** an independent tester (a model).

**How it showed.** Another producer left a transaction open. No later record was read, and `dunlin.sources` showed no lag. No metric told of any source or sink.

**Cause.** The lag was counted to the end that a consumer may read, which is the start of the open transaction.

**Fix.** It is counted to the last record. A partition that has waited 10 s for one transaction is `stalled`. Reading the code showed three more faults of this kind:

- a stalled reader showed `running` on each try in which another of its partitions had a record;
- a reader that was stalled by a record had no lag, though the brokers could tell;
- a cluster that refuses writes refuses progress too, so the last `running` stayed for ever. It turns `unknown` after 75 s.

`/metrics` is made from the same rows as the system tables.

**What else was weighed.** Each node could give only the parts that it runs, with no read. A part that no node runs would then have no series to alert on.

**Tests.** `SourceTest.recordsBehindAnotherProducersOpenTransactionShowAsLagAndThenAsAStall`, `CorrectionsTest.aStallShowsWithoutABreakWhileOtherPartitionsGetRecords`, `ConnectorMetricsTest` and `PartStatusTest`.
