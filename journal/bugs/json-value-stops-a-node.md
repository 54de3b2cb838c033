# One JSON value stops a node

**Found by** an independent tester (a model) of access.

**How it showed.** `[1e999, 1e999, ...]` of 9 MB ran a node out of memory. So did 4 million empty objects on a small heap.

**Cause.** All digits were written out before the length was checked, and nothing counted the tree.

**Fix.** Input is put in normal form with no tree, and the length is checked after each value. A function that parses a long document pays for its tree first.
A view whose tree would not fit is suspended. Operators compare and group JSON where no meter can stop them, so that now reads the text and builds no tree.

**Tests.** `StatementLimitsTest.jsonThatGrowsIsStoppedAsItIsWritten`, `FloodTest.aViewIsSuspendedBeforeItTakesApartMoreJsonThanFits`, `LargeJsonTest`.

**Cost.** A document of over 256 KiB is read twice by such a function.

**Left.** A cast of text to JSON holds an object's members until they are sorted. Where a shared aggregate computes that cast at its root, no meter counts them.
