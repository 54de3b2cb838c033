# Fewer owners

With a shard and a writer on each, [120 real nodes](a-writer-for-each-node-on-real-machines.md) used 0.3 cores each, where the goal is 0.2. The event loop did more than the worker, because
every node sends a frame on each of its links in every round, with rows or without. Now a third of the nodes own a shard, and the others serve clients through them. [The manual](../docs/internals/membership.md#guests-and-hosts) has the protocol.

## What it gains

`EpochCostTest` at `469863d0`, for each node and epoch. Each cell has a shard on every node first, and then one for three. The view is three exchanges deep, and has no subscriber.
A frame is what one task sends on one connection, so real nodes send fewer.

| nodes | plan | messages | frames | log records | syncs |
|---|---|---|---|---|---|
| 216, width 6 | a table | 51.7, 19.4 | 51.3, 18.5 | 1.17, 0.39 | 2.0, 1.2 |
| 120 | and a view | 127.3, 31.5 | 125.1, 30.4 | 1.17, 0.39 | 2.0, 1.0 |
| 300 | and a view | 113.1, 43.9 | 111.6, 42.6 | 1.00, 0.39 | 2.0, 1.0 |

On real machines, 120 nodes used 0.20 cores each, and 300 used 0.16. The runs with a shard on each were of an earlier build, so not all of that gain is this change's.

One run of each design from `6af67a54`: 18 nodes and their generator on four nearly full cores, with width 5, epochs of 120 ms, only the first compiler, the 3 core queries, and 18 writers of 500 events/s. The answers were right.

| | events for a CPU-second | revision p50, p99 (ms) | busiest node over the median |
|---|---|---|---|
| a shard on each | 2,583 | 1,120, 4,664 | 1.06 |
| one for three | 2,715 | 295, 955 | 1.96 |

So it is the default past 64 nodes of up to three cores. Larger nodes keep a shard for each four cores: a shard has one thread, which would have twelve cores' work. That is argued, not measured.

## Choices

Only the first way of each was built.

- **A guest agrees to every close.** A gateway relies on the cluster being at most one epoch ahead: for fresh reads, for its catalog and grants, and for feeds. The agreement keeps all of that for one round trip, which also fetches the writes.
  Without it, every read and every use of the catalog would have to ask the host.
- **Guests are part of the routing term.** So a lost message needs no recovery of its own. The price is a handshake, with no replay, whenever a guest comes or goes.
- **A guest that starts is admitted later,** since planning 3,000 views takes seconds. It gets the catalog from its host, since a spare has no checkpoint.
- **The host is the owner of the followed shard.** An owner on the same machine would spare the network, but adds a link, and machines have unequal numbers of owners after failovers.
- **Followers are warm, and do not run the shard.** Running it would make a failover a mere promotion, and would double the workers' CPU.
- **A majority is shown by the barrier.** Owners are a minority, and a shard with no rows answers a round without its followers. Every follower syncs the close.
- **Guests send their clocks,** or no majority would agree on a time, and nothing would expire.

## A cluster that grows

The roster now says how many shards are wanted past 64 members. Three nodes with four shards each that grow to 200 end with 200 shards, as founders would, where the old rule wanted at least 600. Five small nodes that grow to 70 and 150 end with 23 and 50.
One that grows node by node still has about three for each of its first 64, since shards never merge.

That showed two faults where only some shards split. A shard of twice the size was left whole if it was moving at the time, and one node kept five replicas, since no other was far enough under the mean. Both are mended.

## Wrong guesses

- The first benchmark showed twice the gain. It took only owners for nodes, so guests had no writers, and their CPU was not counted.
- Choosing each group's owner greedily left real machines between 0.14 and 0.25 cores a node. Founding now picks the owners by machine first, and then their followers.

## What it costs

An owner has three nodes' rows and caches. A standby has compiled only the operators' code. With nine nodes and 300 views on four cores, one caught up 1.3 s after its roster. With a shard on each, two took 1.8 and 0.3 s.
A login, or a statement that no shard checks, waits for an epoch, since the owners alone are no majority.

## Checks

226 seeds with `--guests` passed, over all workloads, on 3 to 42 nodes. `ChurnTest` restarts 5% of 40 in each phase of a replace. `dunlin chaos` passed on 10 nodes (seed 81103, 6 faults). `GuestsTest` caught each of three shortcuts that were built on purpose:
a host that does not wait, a majority from the round alone, and no guests' clocks.
