# A large write's rows land after its session's next transaction

**Found by** an independent tester (a model) of the core.

**How it showed.** A pause left a large `INSERT` committed and answered with `40003`. The same session deleted 20 of its keys in a transaction, and got `DELETE 1`. The other 19 rows appeared afterwards.

**Cause.** [Only searches waited](staged-rows-land-after-the-next-write.md) for committed stages. A transaction's read by key did not, and a key that it then left alone never met the stage at `COMMIT`.

**Fix.** While its table has a committed stage, such a read first sends its keys to a trial, which waits until those have moved. Waiting for the whole stage would have stopped every transaction of that table for as long as a load takes.

**Test.** `LargeWritesTest.aTransactionWaitsForThoseOfItsKeysThatACommittedWriteHasYetToMove`.

**Cost.** A trial and a fresh read for each write in a transaction, while a large write's rows move to its table. Not measured.
