# A transaction that moves rows loses them

**Found by** an independent tester (a model) of the write path.

**How it showed.** `INSERT INTO archive SELECT * FROM live; DELETE FROM live` met a kill, or a full disk. The rows were in neither table, and the named repeat reported success.

**Cause.** Tables that only got `INSERT`s were saved last. The repeat computed its rows again, from the table that had been emptied.

**Fix.** A commit is [whole](../atomic-commits.md). So is a very large one, which is [staged](../staged-writes.md).

**Test.** `LargeWritesTest.aLargeCommitThatStopsAtAnyStepIsSavedWholeOrNotAtAll`, and the simulator's `Bank`.

**Cost.** A large named commit is written twice, and the copy stays on disk for as long as writes are remembered. Not measured.
