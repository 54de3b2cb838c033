# A `COMMIT` that changes a very long row is half saved

**Found by** an independent tester (a model) of the write path.

**How it showed.** A transaction updated a row of 9 million characters in its second table. It got `40003`, with the first table saved.

**Cause.** The limit on a row was checked against a compare-and-set, which holds the old row and the new.

**Fix.** Only the new row counts, and all tables are checked before any is sent.

**Test.** `CommitTest.aRowOfOverHalfTheLimitCanBeChanged`.

**Cost.** None.
