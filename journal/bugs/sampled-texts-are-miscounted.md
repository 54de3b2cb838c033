# A statement's texts were counted from 16 samples

**Found by** an independent tester (a model) of the fixes to memory limits.

**How it showed.** An `INSERT ... SELECT` with a text in every other row stopped its node. One with a single long text in its first row was refused, though it had 1 MB.

**Cause.** The samples were at a fixed stride, and each stood for a sixteenth of the rows.

**Fix.** Every cell counts, unless it is the same object as one of the last eight.

**Test.** `RowBytesTest.ownObjectsCountWhereverTheyAre`.

**Cost.** One more pass over each column of texts that a metered query makes. It was not timed by itself.
