# One wrong clock misdates rows, or stops the time

**Found by** a reviewer (a model) of the limits that the manual admitted, and an independent tester (a model) of the main job.

**How it showed.** With one of four clocks an hour slow and another node down, a row with `DEFAULT now()` expired seconds into its hour, and views that read `now()` stood still. One clock that was a day fast dated rows in the future, and made a purge delete fresh ones.

**Cause.** The cluster's time is two bounds, each from a majority of all members. With a node down, the wrong clock sets one of them, and the lower one was trusted. A fast clock was never corrected.

**Fix.** Each node carries the last agreed bounds forward by its monotonic clock, and uses them if its own clock is outside. The upper bound allows for all the time since the clocks can have been read, so a pause does not make a right clock look fast. A node that has seen no agreement since its start refuses `now()`. Expiry still goes by the plain lower bound.

To date by the upper bound would have let one fast clock misdate all nodes' rows. To take the median of those who report would let two fast clocks of five expire rows while two nodes are down.
If the first shard's owner has itself started during the disagreement, the time of views still follows the slow clock.

**Test.** `WrongClocksTest`.

**Cost.** That refusal, until the clock is set or the other node is back.
