# One JSON value stops a node

**Found by** an independent tester (a model) of access.

**How it showed.** `[1e999, 1e999, ...]` of 9 MB ran a node out of memory. So did 4 million empty objects on a small heap.

**Cause.** All digits were written out before the length was checked, and nothing counted the tree.

**Fix.** Input is put in normal form with no tree, and the length is checked after each value. A function that parses a long document pays for its tree first.

**Tests.** `StatementLimitsTest.jsonThatGrowsIsStoppedAsItIsWritten`.

**Cost.** A document of over 256 KiB is read twice by such a function.

**Left.** An object's members are held until they are sorted, and no meter counts the tree that a view's expression parses.
