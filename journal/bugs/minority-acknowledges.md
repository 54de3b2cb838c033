# A minority acknowledges new writes

**Found by** an independent tester (a model) of the promises.

**How it showed.** Four of seven nodes were paused. Half a second later the other three, which held one shard, acknowledged a write. It was kept, but the promise is that a minority acknowledges nothing.

**Cause.** A plain write takes its shard's three replicas, and the barrier of the epoch before its own. That barrier shows only that all owners were within reach some time ago.

**Fix.** With six members or more, the gateway holds a write's answer until a majority has heard from it since the write came. With fewer, three replicas are a majority.

| option | outcome |
|---|---|
| Close an idle epoch before a write goes into it | The first fix, now removed. It left a window of one epoch, or of 5 s while results were late |
| Wait for the barrier of the write's own epoch | Not enough: the other owners may have closed that epoch before the cut |
| Wait for the barrier of the epoch after it | Built, for grids of several hops. It sends nothing new, but takes one or two epochs |
| Call all voters, beside the replicas' sync | Built, for grids of one hop, and while the owners are no majority. Among 800 nodes, each would handle thousands of messages in each round |

**Tests.** `FencingTest.threeOfSevenThatHoldAShardAcknowledgeNothingOnceCutOff`, on both kinds of grid. Its four cases of 0 and 10 ms failed before.
The simulator's `MINORITY_ACKNOWLEDGES_NOTHING` allowed 3 s after a cut, and now allows none.

**Cost.** None up to five members. Up to 32, a call and an answer on each link for each round, and one more kind of message.
Beyond that an answer comes one or two epochs later, and so later still while results are late. An independent tester (a model) timed one-row inserts on six nodes with `--grid-width 2`, on a busy machine: the median was 75 ms, against 19 ms.
A write that the minority has logged gets `40003`, and is kept.
