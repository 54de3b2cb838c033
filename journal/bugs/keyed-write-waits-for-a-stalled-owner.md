# Keyed writes waited for a stalled owner, in spite of takeover

**Found by** `bench/stalls/stalls.py`, on 13 real nodes.

**How it showed.** Versions went on through the pause of an owner, but the bystander's p99 showed the whole pause. The simulator's bystander saw nothing.

**Cause.** A keyed write of HTTP or SQL first registers its name on one shard. That is a direct request, so it waited for the shard's owner, and for each owner that relays it. The simulator's bystander writes through the engine's API, and registers nothing.

**Fix.** Barriers name the spares that lead a log, and `Detours` sends a second copy of a registration to that spare, or around the stalled relay.

**Test.** `LatenessTest.theNamesOfWritesGetPastAStalledOwner`.
