# A promotion that ended a feed's round stopped the node

**Found by** the simulator's seeds 5500120 and 5500152 with `--guests`, on the first build with [relays](../relays.md).

**How it showed.** A `NullPointerException` in `TermRuntime.fed`, as a spare became the owner.

**Cause.** A promotion sends the hops that the spare had held back. One of those can end a round at once. The node had by then dropped the spare's way to its gateway, and had yet to make the owner's.

**Fix.** Such a round waits for the next turn, as one does that comes before its barrier.

**Test.** Only the seeds, which pass now. No script reaches this moment.
