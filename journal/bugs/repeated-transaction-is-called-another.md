# A repeated transaction was called another request

**Found by** an independent tester (a model) of named writes and their repeats.

**How it showed.** After `ALTER ... TYPE BIGINT`, asyncpg's repeat of a saved transaction got `22023`, with the advice to use a new key.

**Cause.** A statement's fingerprint covers its parameters' types, which were inferred from the column. Only lone writes of format 8 allowed for that.

**Fix.** `ParameterChanges` compares the types with the logged signature, and gives `40003` if they differ. A transaction keeps 32 signatures, and a note if a text with parameters has none. Such a text then gets `40003` too.
Keys from before format 8 have neither, and get it if any table has had a column of another type. At first only the written table counted, and there was no note.

**Test.** `FailedRepeatsTest.aTransactionOnceItsParameterHasAWiderType` and `aLongTransactionOnceATableThatItOnlyReadsHasAWiderType`, and the control of `restored_old_write_is_called_another`.

**Cost.** Another request with parameters, under a used key, may get `40003` and not `22023` once a table has been widened.

## What is left

A backup has no former types, so a key from before format 8 misses a widening before a restore: the known issue `restored_old_write_is_called_another`. Nothing of the repeat is applied.
