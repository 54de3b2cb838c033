# Several `INSERT`s at once with huge defaults can fill the heap

**Found by** reading. Twelve such clients did not stop a node of 256 MB on two cores, where only two encode at a time.

**Cause.** Rows share a default, and each encoded piece has a copy of it. Every write could take a quarter of the heap for those copies before anything counted them.

**Fix.** The writes that are being encoded share that quarter. One whose rows do not grow is never refused for it.

**Test.** `WritesTest.rowsThatShareOneLongValueAreRefusedBeforeTheirCopiesFillTheHeap`.

**Cost.** Such a write can get `53200` while others are being encoded.
