# A large write's rows land after its session's next write

**Found by** an independent tester (a model) of [staged writes](../staged-writes.md), which caused it.

**How it showed.** A large `INSERT` got `40003` while its rows moved. The session's next `DELETE` took 22 of 400 matching rows, and the others then appeared. A repeat whose query gave other rows succeeded before the rows showed.

**Cause.** Only a write that names a staged key waited. A search reads the table alone, and a recall did not look at the stage in its outcomes.

**Fix.** A search waits for the committed stages of all tables that it reads, and reads again if one was committed meanwhile. A recall waits as any repeat does.

**Tests.** `LargeWritesTest.aSearchWaitsForTheRowsOfACommittedWrite` and `CommittedStagesTest.aRecallWaitsForTheRows`.

**Cost.** Such searches wait for the whole move, even if they want other rows. Plain reads do not wait.
