# Whom each version waits for

**Problem.** A node that was slowed to a third made every result late. It stayed green in the console, and had the lowest CPU. Nothing said which node or step made the tail of the p99.
The answer had to cost no message, nothing for each row or view, and no comparison of clocks, at 800 nodes.

## Options

Only the last was built. The others were turned down on paper.

| option | why not |
|---|---|
| Blame the sender of the last parcel of each cover | On two hops that is a relay, which only waited. An owner is also late when its follower's disk is slow |
| Trace the critical path in every parcel | Bytes on every route, and each node gets a path of its own, so nodes disagree |
| Each node keeps its times, and a query gathers them | A question to all nodes for each look, and no node could count its own blame in `/metrics` |
| Count the workers' busy time | Chores keep a healthy worker busy for just as long as it waits for the slow node |
| **Each node times its own steps, and the barrier carries the longest** | It gives the longest step, and not the whole path |

## The design

`StepTimer` runs on the hub. The workers' own time is the sum of the gaps that end in an output: no input came in such a gap, so none was awaited. All steps use `AwakeClock`, which stops while a tick is overdue or the collector pauses the process.
The tick alone would miss most collections, which take 20 to 50 ms.
When a node finishes an epoch, its next barrier takes that epoch's longest step. Each hop merges the reports to one row, by a total order. The row also has the least epoch that all senders have finished, so a version is published once, and alike everywhere.

Three steps may be effects: a late replica, a late parcel and a late close. The first two are timed as the gap between the last arrival and the one before it, so a node that gets everything late accuses nobody.
They count for a third or a sixth. Those weights are reasoned (a replica is late by up to two syncs), not tuned.

It adds no timer, task or random draw, so the simulator's schedule has no cause to change. The cost is a reading of the clock for each shard's send and each delivery, and one small row in each barrier parcel. It was not benchmarked.

**A wrong guess.** At first a gap counted only for the epoch whose output ended it. An epoch that was queued behind another on a slow worker then had almost no time of its own, and 2 of 13 and 5 of 16 late versions were put down to that node's `exchange`.
Now the gap also counts for the later epochs that have input.

## What was seen

`VersionWaitsTest` slows a disk or the workers, pauses a node or collects its garbage, on grids of one, two and three hops. Every version with a step of 40 ms or more names that node and that step, on all nodes.

Four processes shared four cores of a busy machine, with 100 rows in each write, for 12 s. Node 2 was then stopped for 66 ms in every 100.

| share of the longest steps' time | node 0 | node 1 | node 2 | node 3 |
|---|---|---|---|---|
| before | 45% | 25% | 20% | 10% |
| node 2 throttled | 2% | 1% | **89%** | 8% |

The node was right, but only 6% of its time was called `pause`: stops that short mostly fall between two ticks, and count as `workers`, `log_sync` or `replication`.
Node 3's share is nearly all `replication`, probably from stops of node 2 between reading two acknowledgments.

In a second run, of 25 s, node 2 had 84% of the time in the ten largest groups, and 11% went wrongly to the `exchange` and `replication` of nodes 0 and 1.
The console put node 2 first, as `holds others up`, while its CPU was the lowest, at 20%.

## Left

- Short pauses that are not the collector's need a finer timer while epochs are in flight, which would change the simulator's runs.
- No test makes `close`, `replication` or `exchange` the cause.
- Failovers, the way to a subscriber, a slow link on a later hop, and the own steps of a node with no shard are not timed.
- It has run on 12 simulated nodes with assertions, and never on hundreds.
