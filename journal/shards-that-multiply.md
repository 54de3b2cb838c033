# Shards that multiply

## The problem

One drain took a cluster of 8 nodes with one shard each to 32 shards. By the same rule, one drain takes 800 to 3,200, and one join takes them to 1,600. Shards never merge, and each costs about 5 ms of CPU in every epoch.
The rule doubled the shards until no node had over 1.25 times the mean. Eight on seven nodes is 1.75 times, and sixteen is 1.31.

## Options

| way | outcome |
|---|---|
| Split for evenness only while a joiner waits for its share | A drain of two and a join of one still double them |
| Remember the most members that the cluster has had, and split for that number | It needs a new field in the roster, and the first join past it still doubles 800 |
| Let a joiner own nothing until the cluster has grown by a third | A node with no shard refuses clients, and every node is meant to take input |
| **Split for evenness only while nodes have fewer shards than they are meant to** | Chosen. No drain can then split any, and there are always under twice the configured number |
| **With one shard for each node, split one for each new node** | Chosen. The two halves have less to do than the rest, and nobody has more |
| The same two rules at any size | Three nodes with one shard each then gain nothing from a fourth and a fifth, and the tests of splits under faults no longer reached a second halving. So under eight shards the old rule stays |
| Split only as many as are lacking, for any `--shards-per-node` | Argued, not built. With a shard for each core, the large shards that are left would set the pace, so growing would gain nothing |

Counts from `PlacementTest`, which runs the placement alone:

| from | step | shards before the change | now |
|---|---|---|---|
| 8 nodes with 1 each | one drain | 32 | 8 |
| 100 nodes with 1 or 3 each | five drains | more | 100 or 300 |
| 100 nodes with 1 each | two join and two leave, six times | more | at most 102 |

## The price

After a drain, one node has one shard more than the others, as it does after a failure. With three for each node that is up to 1.33 times the mean, where the limit was 1.25. With one it is twice, until a node joins.
The test of growth to 60 nodes met this at 23 nodes with 72 shards, and its bound was changed to say so.

A cluster of over 64 nodes is [now founded](quiet-nodes.md) with one shard for each four cores.
