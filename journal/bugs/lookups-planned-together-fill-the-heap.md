# Reads that were planned together filled their node's heap

**Found by** an independent tester (a model) of the fixes to memory limits.

**How it showed.** 24 clients each listed 1,000 values of one column of a key, and 100 of the other. The node was voted out.

**Cause.** Planning had just moved to the background. Its meter gave way to other plans while each held 20 MB of combinations.

**Fix.** The meter is asked before a scan's keys are listed, and not meanwhile.

**Test.** `PinsTest.theMeterIsAskedOnlyBeforeAnyKeyIsHeld`.

**Cost.** A cancel waits for one scan's keys.
