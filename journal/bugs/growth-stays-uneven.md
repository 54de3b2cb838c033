# Shards stay uneven when machines get more nodes

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three machines got a second node each. The nodes owned 8, 8, 10, 8, 8 and 6 shards for good.

**Cause.** A new owner enters a group in the place of a follower, and never beside a replica on its own machine. The node with 10 and the one with 6 shared a machine, and all others were at the mean.

**Fix.** A follower on another machine takes the shard, if that widens no gap and leaves it one to spare for the node that owns least. Putting the newcomer beside the owner for a while was not tried: it would leave two replicas on one machine.

**Test.** `PlacementTest.ownersEvenOutAsMachinesGetMoreNodes`. All five of its layouts failed before.

**Cost.** Two moves for such a shard, in place of one.
