# Reads that were planned together filled their node's heap

**Found by** an independent tester (a model) of the fixes to memory limits.

**How it showed.** 24 clients each listed 1,000 values of one column of a key, and 100 of the other. The node was voted out.

**Cause.** Planning had just moved to the background. Its meter gave way to other plans while each held 20 MB of combinations.

**Fix.** The meter is not asked while over 1,024 combinations are held. The first try asked it only once for each scan, and failed the simulator's `IndexReadsTest`, which counts those questions.

**Test.** `PinsTest.theMeterIsNotAskedWhileManyKeysAreHeld`.

**Cost.** A cancel waits for one scan's keys.
