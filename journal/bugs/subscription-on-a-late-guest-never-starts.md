# A subscription on a late guest never started

**Found by** the simulator: `testing/sim/seeds.sh 100690031 --guests` broke `CLUSTER_GETS_LIVE_AGAIN`. No release had it.

**How it showed.** On three nodes, a subscriber that resumed on a guest got no version and no error, for good. The guest had been voted out earlier and had returned, which was the first suspect, but played no part.

**Cause.** A feed starts when its node applies the logged request, which it knows by its ticket. A guest that holds a replica also gets that shard's checkpoints, and `Loader` moves the catalog up to each one.
Since [no epoch waits for a guest](../late-guests.md), a checkpoint can come before the barriers that it covers. Here the catalog jumped from epoch 392 past 397, over the request. A checkpoint keeps who watches what, but no tickets.
The gateway sends its requests again only when a session begins. The host ends a session in which it must skip barriers, but it cannot know of this skip.

**Fix.** The guest ends its session if its catalog skips epochs after the host's first status (`HostedCluster.isEnded`). The next session sends again all that has no answer.
Starting the feed from the checkpoint's record would have mended only subscriptions, and definitions wait for their tickets in the same way.

**Test.** `LateReplicaGuestTest` holds back the host's messages until a checkpoint has passed the request. Without the fix, no snapshot comes.

**Cost.** A guest with a replica begins a new session whenever a checkpoint overtakes its barriers. This was not timed.
