# An added column stalls a transaction that deletes a key and inserts it

**Found by** an independent tester (a model) of the fixes of sources.

**How it showed.** After `ADD COLUMN` in Dunlin alone, such a transaction stalled its source for good.

**Cause.** A wave ended between two events of a key that omit different columns, and a delete omits none.

**Fix.** A row that follows its key's delete rests on no other row, so the wave goes on. That alone failed where the old row had a value in the added column, since a shard judges guards by the row from before the wave. So such a row has no guard either.

**Test.** `DebeziumTransactionsTest.aKeyMayBeDeletedAndInsertedWhileTheDatabaseLacksAColumn`.

**Cost.** A set of a wave's deleted keys.
