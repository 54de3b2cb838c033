# A saved write's repeat was called another request

**Found by** an independent tester (a model) of named writes and their repeats. Another, of the operator's tools, found the change of type.

**How it showed.** After `ALTER ... TYPE BIGINT`, asyncpg's repeat of a saved transaction got `22023`, with the advice to use a new key. A client that obeys saves it twice.
A key from before format 8 still got that after the manual's change of type (add, fill, drop, rename), and after a widening and a restore.

**Cause.** A statement's fingerprint covers its parameters' types, which were inferred from the column. Only lone writes of format 8 allowed for that.

**Fix.** `ParameterChanges` compares the types with the logged signature, and gives `40003` if they differ. A transaction keeps 32 signatures, and a note if a text with parameters has none.
Where the first try has logged no types, any other request with parameters gets `40003`. That covers those texts, and all keys from before format 8.
To be told from those, every transaction of format 8 has a note that it keeps types, and a definition's registration has an empty list of keys.

**What failed.** Two earlier fixes asked the catalog whether a column had had another type: first in the written table, then in any.
That missed a name which had passed to another column, and a backup has no former types at all.
The second also gave `40003` to another transaction under a key of format 8, once any table had been widened. An independent tester (a model) of the fixes found that.

**Test.** `FailedRepeatsTest.aTransactionOnceItsParameterHasAWiderType`, `anotherTransactionIsStillToldSoAfterAWidening` and `aLongTransactionOnceATableThatItOnlyReadsHasAWiderType`,
`fixed/test_saved_repeat_is_called_another.py` and `fixed/test_restored_old_write_is_called_another.py`.

**Cost.** While a key from before format 8 is remembered, another request with parameters under it gets `40003` and not `22023`. Nothing of it is applied. Each named transaction keeps one more note.
