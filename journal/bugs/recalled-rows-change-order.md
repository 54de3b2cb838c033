# Recalled rows came in another order

**Found by** an independent tester (a model) of named writes and their repeats.

**How it showed.** After a rename, the repeat of `UPDATE ... WHERE id IN (...) RETURNING` gave its rows in another order.

**Cause.** The [fix for lost answers](repeat-loses-its-answer-to-a-migration.md) brought it. An update returns its rows by hash, and a recall in the order of the logged keys.

**Fix.** An update or a delete logs its keys' hashes sorted.

**Test.** `FailedRepeatsTest.itsRowsKeepTheirOrderAfterARename`.

**Cost.** A sort of up to 1,000 numbers, which was not measured.
