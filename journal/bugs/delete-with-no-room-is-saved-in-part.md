# A large `DELETE` on a nearly full disk is saved in part

**Found by** the author (a model) of [staged writes](../staged-writes.md), who left it as a known issue.

**How it showed.** A delete whose keys did not fit in a stage went to the shards in pieces. A fault between two left some rows deleted, with `40003`, and nobody deleted the rest.

**Cause.** A stage lists every key that it changes, and for a narrow table that is as large as the table. Deletes must go on at the reserve, so such a one was let through without.

**Fix.** No statement goes in pieces any more. Such a delete stages its *condition*: the stage deletes every stored row that matches, but for those that others have written since it began. So it lists only those few.
The statement still searches and sends its pieces, which give the count and the outcomes for a repeat. A write of a matching row spoils the stage, unless a later piece judges that row. Any node can finish it after the seal.

| option | verdict |
|---|---|
| Refuse every such delete | Whole, but the manual's way out of a full disk would fail for just the largest tables |
| A `TRUNCATE` as one logged step | Views must hear of each row, which no single epoch can hold. It would not help a `DELETE` of old rows either |
| Spoil the stage at any write of its table | Under steady writes, one is always on its way when the stage begins |
| Any condition | Shards compute it for logged writes, where nothing can stop a slow one |

**Test.** `FullDiskTest.aDeleteWhoseKeysDoNotFitIsRefusedWholeAndGoesOnByItsConditionThroughAKill`, `MatchedRowsTest` and `LargeWritesTest.aDeleteWithNoRoomForItsKeysRemovesJustTheRowsThatItCounts`.
They were seen to fail later, with parts of the fix taken out. With a `giveWay` that does nothing, four cases of `MatchedRowsTest` failed, and the fifth without `forgetOvertaking`. The case of `FullDiskTest` failed with a `move` that does nothing, and that of `LargeWritesTest` with no fall-back to the condition.

**Cost.** Such a delete searches twice, and its shards scan the table once more. Writers of the matching rows wait until it ends. Not measured. A stage's definition may now have a condition.
A delete with a join, a subquery, a costly condition or `RETURNING` now gets `53100` if its keys do not fit, where it went in pieces. So does a named one with no room for 16 bytes a row.
One in a transaction gets `53100` as it did before, since a commit checks each row that it changes and so needs their keys.
