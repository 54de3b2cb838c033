# A stall's advice left the table almost empty

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** After a lag on a compacted topic, the error said to empty the table and create the source again. 2 of 10 rows came back.

**Cause.** With a revision column, the deletes' tombstones beat the records. The advice at a truncate had the same fault.

**Fix.** `Reload` advises dropping such a table, and recreating all its sources if it has several. Every advised statement now quotes its names and has its real values.

**Test.** `StallAdviceTest` follows the advice.

**Cost.** None.
