# A source wiped a column that was added during its batch

Found by an independent tester (a model) of the fix for records that leave a column out.

**How it showed.** `ADD COLUMN b` and `UPDATE SET b = 1` succeeded while a source was in a batch of many waves. All 300 values were NULL again, with no reject.

**Cause.** The reader looked for an altered table only between batches, so later waves had no guard for the new column.

**Fix.** It looks before each wave, and reads the batch again.

**Test.** `SourceTest.aLongBatchWipesNoColumnThatIsAddedMeanwhile`.

**Cost and what else was tried.** None. The one wave that is on its way during the `ALTER` is [guarded by the shard](row-in-flight-wipes-an-added-column.md).
