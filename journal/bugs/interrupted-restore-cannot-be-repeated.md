# A restore that was cut off while views were built could not be run again

**Found by** an independent tester (a model) of the backups.

**How it showed.** The repeat exited with 1 and advised founding another cluster, though this one was whole.

**Cause.** The finish left no trace of its backup, so the cluster looked like any used one.

**Fix.** The catalog keeps the backup's id from the finish until the command confirms its end, in a new logged step. Meanwhile a repeat loads nothing, says so, and waits for the views.

**Chosen against.** Keeping the id for good. An operator who later tried to roll that cluster back would be told "is restored".

**Test.** `BackupCommandTest.aRestoreThatIsCutOffAfterItsLoadEndsOnceAndLoadsNothingAgain`, seen to fail. The simulator's `BackupRestoreTest` repeats and confirms after a crash of all nodes.

**Cost.** One more record of level 8, and a number in the catalog snapshot. If the command dies between its confirmation and its exit, a repeat is still refused.
