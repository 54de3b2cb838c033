# A repeated transaction was called another request

**Found by** an independent tester (a model) of named writes and their repeats.

**How it showed.** After `ALTER ... TYPE BIGINT`, asyncpg's repeat of a saved transaction got `22023`, with the advice to use a new key.

**Cause.** A statement's fingerprint covers its parameters' types, which were inferred from the column. Only lone writes of format 8 allowed for that.

**Fix.** `ParameterChanges` compares the types with the logged signature, and gives `40003` if they differ. With no signature, it does so if the written table has had a column of another type.

**Test.** `FailedRepeatsTest.aTransactionOnceItsParameterHasAWiderType`. The case with no signature has no test.

**Cost.** Another request with parameters, under a used key, may get `40003` and not `22023` once its table has been widened.

## What is left

With no signature, it misses a widening of another table, or one before a restore: the known issue `long_transaction_is_called_another`. Keys from before format 8 have no signature, nor have a transaction's writes past the 32nd different one.
