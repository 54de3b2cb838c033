# A copy of a shard stopped its node if the next checkpoint came first

**Found by** the simulator, with `--migrating` and seed 12, once the spares had moved its timing.

**How it showed.** A wiped node was to take a shard over, and stopped with "epoch 197 is needed, but 197 was safe". Nothing was lost.

**Cause.** Its copy was opened at one cut, and heard that a later one was safe before it was connected. A connection began by resending all that followed the shard's cut, and checked that none of it had been forgotten. A copy has sent nothing, so it has nothing to resend.

**Fix.** Only an owner resends.

**Test.** `LateCopyTest`. The seed passes with the fix on the code on which it had failed.

**Cost.** None.
