# A pause of 4 s suspends a view for good

**Found by** an independent tester (a model) of the core.

**How it showed.** A sum over a many-to-many join kept up with its load. After one node had paused, it "gave far too many rows at once".

**Cause.** The fuse bounds one epoch, and the writes that had waited came in one.

**Fix.** Each row that streams past a settled side may have 1,000 partners, up to 32 million pairs. Memory has its own bound. An epoch with over 32,000 changes that still passes the bounds
says nothing against the query, so it counts as a flood, and the view is built again in small steps.

**Tests.** `RunawayTest.theInputOfSeveralSecondsInOneEpochIsNoRunaway` and `anEpochWithMoreInputThanTheFuseAllowsForIsAFloodAndLeavesTheLastRows`. The first fails without the partners, and the second if such an epoch is no flood.

**Cost.** A real runaway of that shape may work five times as long before it halts. One that a bulk load sets off is found only by its rebuild, and then keeps no rows.

**What failed.** The first fix only raised the bound, so a longer pause still suspended the view. Judging by the pairs for each change was dropped: when the fuse blows, only a part of the pairs is known.
