# A restored key of format 7 got a wrong answer

**Found by** an independent tester (a model) of named writes and their repeats.

**How it showed.** After an upgrade, a migration and a restore, a repeat returned another column's values, or got `42703` though it was saved.

**Cause.** Such a key has no digest, so `FirstReturning` went by the dates and former names in the catalog, which a backup lacks. Also, a recall leaves a refusal on shards with none of the write's rows, and a restored shard that spanned both kinds gave that refusal.

**Fix.** A backup of format 8 has the former names of columns, and a restore takes them over. A repeat whose `RETURNING` has a name that changed hands gets `40003`.
So does one on a table with a dropped column whose name is not known, and one that meets a recall's refusal.

**Test.** `fixed/test_restored_old_key_gets_a_wrong_answer.py`, and the control of `old_backup_hides_a_swap_of_names`.

**Cost.** A backup's catalog has the names. After a restore of a backup of format 7, a repeat that returns columns of a table with a dropped one gets `40003`.

**What failed.** The first fix gave `40003` to every restored key from before format 8 that returned a column, even with no migration.
That broke the promise that a restore keeps first answers, and `BackupCommandTest` caught it.

## What is left

A backup of format 7 has neither former names nor a digest. Its rows and definitions are the same whether two columns swapped their names before a write or after it.
So if they did so between a write and the backup, the write's repeat returns the other column, as it did in `5074c773`: the known issue `old_backup_hides_a_swap_of_names`.
The only other choice is the first fix.

[Some repeats of format 8](restored-repeat-returns-nulls.md) are told that they are saved, and lack their rows.

## From format 9 on

A repeat that returns rows under a key from before format 8 always gets `40003`, which says that it is saved. The guesses from the catalog are gone: see [old retries](../old-retries.md).
