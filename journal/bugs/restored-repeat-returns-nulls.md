# A restored repeat returned NULLs

**Found by** an independent tester (a model) of named writes and their repeats.

**How it showed.** After a change of type, a repeat, a backup and a restore, the next repeat returned NULL for its values.

**Cause.** The [fix for lost answers](repeat-loses-its-answer-to-a-migration.md) brought it. `OtherBindings` compared the write's version with one of the old cluster, but a restore dates writes anew. So the later binding seemed to have saved the write.

**Fix.** A write that is older than its table comes from a backup, and its version proves no such thing.

**Test.** `fixed/test_restored_repeat_returns_nulls.py`.

**Cost.** That repeat gets `40003`.

## What is left

It lacks its first answer: the known issue `restored_repeat_loses_its_answer`. Keeping each outcome's first version through a restore would mend that, and was not tried.
