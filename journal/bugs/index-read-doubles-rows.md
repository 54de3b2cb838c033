# A read by an index gives rows twice

**Found by** an independent tester (a model).

**How it showed.** A slow read of one key counted 112,000 of 101,000 rows, in five of six tries, with no fault.

**Cause.** An index that is seldom read defers its input, and a read adds that to the stored rows. A lookup takes several slices. If the deferred batch was stored between two of them, under the read's own version, the later slices found its rows too.
A scan in slices closed that batch first. The lookup, which came later, did not.

**Fix.** Both begin in `ViewReader.readInSlices`.

**Test.** `DeferredInputTest.aLookupGivesRowsOnceThoughTheyAreStoredBetweenItsSteps`.
