# Dropping one view leaves another suspended for good

**Found by** an independent tester (a model) of the core.

**How it showed.** Two views were being built again after a correction. One was dropped, and the other gave `55000` from then on.

**Cause.** A rebuild began only in the epoch of a suspension. A drop, a conflict or a failure ended it for good.

**Fix.** One node logs a rebuild whenever a view waits for one and has none. Readers that have run away stay suspended, and hold nothing up.

**Tests.** `FloodTest.aDropOfOneViewDoesNotEndTheRebuildOfTheOthers` and `aReaderThatHasRunAwayDoesNotKeepItsInputFromComingBack`.

**Cost.** Three new kinds of logged order.
