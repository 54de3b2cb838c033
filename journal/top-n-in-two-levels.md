# A top-N in two levels

All rows of a rank's partition meet on one shard. A top ten of payments therefore sends a whole cluster's input to one thread.
The benchmark's leaderboards rank sums by merchant, and in a model of 800 shards the busiest root took 13,400 rows an epoch, where other shards took about 2,000 on all routes.

The plan was that each shard of the aggregate sends only its own top N. We counted that first, by drawing 12,000 payments from about the benchmark's spread of 60,000 merchants, for a top ten:

| first level | rows at the root in an epoch |
|---|---|
| none | 13,620 |
| each of 120 shards | 1,868 |
| each of 800 shards | 5,962 |
| 63 buckets | 1,156 |

So the plan fails where it is needed. Among 800, a shard has 75 merchants, and those that change are mostly its top ten. What a shard sends would also depend on where the ring is cut, which a split must not change.

**Chosen: 63 buckets of the row's key,** ranked by a helper operator, as for the values of a hot `max`. The same order and the same scan move a live view over, so there is no new record or protocol.

It costs one more exchange, which is a sixth frame on every link in every epoch, and two or three more hops for that view. A root that is a few times busier than the rest is not worth that.
So a partition must bring its shard eight times as many rows as all else. By the model's counts the benchmark's leaderboards stay just under that at 800 nodes. The factor is argued, and was not measured on a large cluster.

In `HotKeysTest`, on 8 shards, the busiest took all 3,000 rows of an epoch before the move, and under a third of them after.

**Not built:** the root publishes its Nth value, and shards send only the rows above it. That needs no exchange, but a delete that empties the top needs a second round within the epoch.
