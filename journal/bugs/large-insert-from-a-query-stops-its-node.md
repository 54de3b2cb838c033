# A large `INSERT ... SELECT` ran its node out of heap

Found by an independent tester (a model) of the clients.

**How it showed.** `INSERT INTO pay SELECT i, md5(i::text) FROM generate_series(1, 1500000) i` stopped its node of 256 MB, under a view that made 3 kB of each row.

**Cause.** The view was a wrong guess. A heap dump showed 98 MB of the statement's own texts, 52 MB of encoded pieces, and 58 MB of numbers for its rows. A query paid eight bytes for each cell, and for texts only if they had over 1,024 characters. Once it had ended, nobody paid for its rows.

**Fix.** A query pays for the short values that it makes and keeps, judged from a sample. The session pays for an `INSERT`'s rows, and for their routing, until they are saved. Trying other queries showed that the sorted state of a window function was free too: `count(*) OVER (ORDER BY repeat(md5(i::text), 30))` stopped a node. It is now charged as it grows.

**Test.** `OneOffQueriesTest.shortTextsThatAQueryMakesCount` and `whatAWindowSortsCounts`, and `CountedMemoryTest.theRowsThatAnInsertHasFoundCountUntilTheyAreSaved`. All were seen to fail.

**Cost.** That statement now gets `54000` on such a heap, and so do some that used to fit though they were over the limit. With 450,000 rows it was saved.
