# A restore forgets the horizon

**Found by** an independent tester (a model) of backups.

**How it showed.** A retention was made longer, and a backup was restored. A view of hourly counts had one more hour, with 29 of its 60 clicks.

**Cause.** A backup had no horizons, so the new cluster began one from the clock and the longer retention.

**Fix.** A backup's catalog has each table's last step, and the restore's last epoch sets it. Backups of format 7 have none.

**Test.** `BackupCasesTest.aWindowThatHasLeftStaysAwayAfterARestore`.

**Cost.** None.
