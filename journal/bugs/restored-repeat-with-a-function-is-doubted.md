# A restored repeat that called a function got `40003`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A named write of `5074c773` returned a user's function. After a restore its repeat got `40003`, though the function was as before.

**Cause.** The [check for keys with no digest](repeat-returns-another-column.md) doubts a function that is newer than the write. A restore dates all writes before all functions.

**Fix, in part.** A restore keeps the relations' numbers, which rise, and a replaced or dropped function leaves a gap. So a function is trusted if no other schema has one of its name, and it is older than the table or no lower number is missing.

**Test.** `fixed/test_restored_repeat_with_a_function_is_doubted.py`, which also holds that a replaced function gives no other answer.

**Cost.** None was measured.

## What is left

Any other repeat still gets `40003`: the known issue `restored_function_is_doubted_after_a_drop`. That will be most of them in a cluster with some history.
A backup does not say what a missing number was, or whether it went before the write. Trusting every restored function, as `5074c773` did, would give a wrong answer after a replace.

## From format 9 on

A repeat that returns rows under a key from before format 8 always gets `40003`, which says that it is saved. The guesses from the catalog are gone: see [old retries](../old-retries.md).
