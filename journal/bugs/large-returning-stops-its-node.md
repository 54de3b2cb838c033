# A large `RETURNING` stops the node that answers

**Found by** an independent tester (a model) of the write path.

**How it showed.** `DELETE ... RETURNING *` of 330 MB ended the node while the rows were being deleted.

**Cause.** The returned rows were gathered with no bound.

**Fix.** The trial weighs them, and too many are refused before anything is logged.

**Test.** `WritesTest.aWriteThatWouldReturnTooMuchIsRefusedBeforeItIsLogged`.

**Cost.** A twelfth of the heap is the limit.
