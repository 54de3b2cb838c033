# A pause of 4 s suspends a view for good

**Found by** an independent tester (a model) of the core.

**How it showed.** A sum over a many-to-many join kept up with its load. After one node had paused, it "gave far too many rows at once".

**Cause.** The fuse bounds one epoch, and the writes that had waited came in one.

**Fix.** Each row that streams past a settled side may have 1,000 partners, up to 32 million pairs. Memory has its own bound.

**Tests.** `RunawayTest.theInputOfSeveralSecondsInOneEpochIsNoRunaway`.

**Cost.** A real runaway of that shape may work five times as long before it halts. An epoch with over 40 million pairs on a shard still suspends the view.
