# A source wipes a value that another writer has just set

**Found by** an independent tester (a model) of the fix for [columns that a record leaves out](record-wipes-omitted-column.md).

**How it showed.** Records without column `b` raced an `UPDATE` that first set `b`. Some rows ended with NULL there.

**Cause.** The reader read a row, judged the record by it, and then wrote with no condition. A placeholder's value was copied in the same way.

**Fix.** Such a row carries a guard: the columns that must still have its values. A wave with guards is [committed whole](../atomic-commits.md). If a guard fails, no place is passed, and the reader makes the wave again at half the size.

**Tests.** `WeighingTest.aRecordPassesOnlyWhileItsGuardHolds`, `WavesTest.aWaveThatIsTakenBackIsMadeFromTheNewRows`, and `WritesTest.aNamedSearchOfOneRowAndAGuardedRecordAreLoggedOnAllShardsOrNone`.

**What else was weighed.** A shard cannot refuse a logged piece for one key, since the other half of a split would replay it as passed. Keeping the stored value on the shard could break a `CHECK`, with nobody to list the reject.

**Cost.** Such a wave takes a trial, two syncs and a barrier, and the reader waits for it. Not measured. There is one new kind of logged mutation.

**Left.** A change of key copies the old key's row with no guard on that.
