# After a restore, the repeat of a refused write was told that it may be saved

**Found by** an independent tester (a model) of backups.

**How it showed.** A named `INSERT` had got `23505`. In the restored cluster its repeat got `72000`.

**Cause.** A repeat that fails its trial logs a refusal, which has no keys. A restored shard answered every piece without keys as if it were saved in part.

**Fix.** If all that the shard has of the write is a final refusal, it gives that.

**Test.** `BackupCasesTest.aRefusedWriteIsRefusedAgain`.

**Cost.** None.
