# After `ADD COLUMN`, the heirs of a failed node stop too

**Found by** an independent tester (a model) of the dataflow.

**How it showed.** Nodes that inherited shards exited on an `ArrayIndexOutOfBoundsException`.

**Cause.** A compiled fan-out of a later plan was patched back for the replay. Its index still read the new column, which the older rows lack.

**Fix.** A fan-out is reused only if its departed feeds read no column past those of the present ones.

**Tests.** `PlanVersionsTest.anEarlierPlanReadsNoColumnThatOnlyALaterOneHas`.

**Cost.** A few drops compile more.
