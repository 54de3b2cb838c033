# A `RETURNING` with many long columns ends its node

**Found by** an independent tester (a model) of the clients, who tried [the fix for long texts](returning-refuses-good-writes.md). The fixer (a model) found the list of plain columns.

**How it showed.** An `UPDATE` of 16 rows returned 40 columns of `repeat(s, 1000000)`, and its node ran out of heap. The same list in a `SELECT` got `54000`.

**Cause.** A slice of 16 rows was weighed only once all its columns were computed. A list of plain columns was not weighed at all, though a row is encoded whole and may have one long value many times.

**Fix.** Each long value is charged as it is made, as in a query. The first slice has one row, and so has each after one that made over 1 MiB. A plain list is charged for its widest row.

**Test.** `WideRowsTest.checkLongTextsOfReturningAreNotHeld`. Each of the two lists was seen to end the node without its fix. The tester's script passes.

**Cost.** A list whose long values take a sixth of the heap for one slice gets `54000`, even if it returns only their lengths. A lone write's plain list is weighed only after the save, so a row of that size gives `40003` and says that the write is saved.
