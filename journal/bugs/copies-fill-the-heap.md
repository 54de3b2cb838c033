# A crowd of `COPY`s fills a small heap, and one of wide rows is refused

**Found by** testers (models). The first was seen once under a flood of narrow rows. Aimed at with 48 `COPY`s of rows of 0.1 to 10 MB, a node of 256 MB ran out of heap within 15 s.

**Causes.**
- A `COPY` paid only for finished cells. The bytes that it was reading, up to four chunks with a row of 16 MB in each, were free. So was an HTTP request's line.
- The first 1,024 values of each column were kept for sharing, however long, and stayed uncounted after their rows had gone to disk.
- A chunk had 4,096 rows, however many columns its table filled with defaults.
- Rows that were being handed to a transaction were paid for twice, so 150 rows of 2 MB got `53200`.

**Fix.** A buffer is paid for before it grows. A wide chunk is converted before the next is read. Only short values are shared, a chunk's rows follow the table's width, and each step of a hand-over gives its memory back first.
The node then lived through 48 clients of wide and narrow rows.

**Tests.** `CopyFormatsTest.aRowIsPaidForAsItIsRead` and `wideRowsThatArePassedOnTakeNoMoreMemory`.

**Cost.** Under a crowd, a `COPY` gets `53200` sooner. Speed was not measured.
