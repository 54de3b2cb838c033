# Rows that moved between two sources were lost when a batch was full

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** Two sources fed one table from a connector with no transaction metadata. Rows moved between their tables, and the sources met those events as a backlog. 297 of 6,000 rows were deleted for good, with no fault and no sign.

**Cause.** Such sources save in turns, and each looks in the other's topic only if that one has told of a later saved event. A reader told that only after a batch that it had saved whole. A batch that runs out of memory, stalls or meets an `ALTER` is saved in part. The rival then got the turn, did not look, and its old deletes took the new rows.

**Fix.** A reader tells the others before it saves, and not after: it counts its turns, with the latest event that any of them could have saved. A rival looks again after each turn that could matter to it, however that ended. The look finds what was really saved.

**Test.** `testing/known-issues/fixed/test_full_batch_loses_moved_rows.py`. It rests on a race, so CI does not run it. Its case `created` failed without the fix. Both cases passed twice with it.

**Cost.** A rival may look in vain after a turn that saved nothing. It was not measured.

**Not taken.** Telling the batch's last event as *saved* would let a joint commit take a partition for past a transaction that it has yet to bring.
