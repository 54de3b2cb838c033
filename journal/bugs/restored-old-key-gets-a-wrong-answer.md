# A restored key of format 7 got a wrong answer

**Found by** an independent tester (a model) of named writes and their repeats.

**How it showed.** After an upgrade, a migration and a restore, a repeat returned another column's values, or got `42703` though it was saved.

**Cause.** Such a key has no digest, so `FirstReturning` went by the dates and former names in the catalog, which a backup lacks. Also, a recall leaves a refusal on shards with none of the write's rows, and a restored shard that spanned both kinds gave that refusal.

**Fix.** Both get `40003`.

**Test.** `fixed/test_restored_old_key_gets_a_wrong_answer.py`.

**Cost.** Every restored key from before format 8 that returns a column gets `40003`, even with no migration.

## What is left

Those repeats are told that they are saved, and lack their rows. So do [some of format 8](restored-repeat-returns-nulls.md). Backups of format 8 could keep former names, which was not tried.
