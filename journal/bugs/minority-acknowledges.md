# A minority acknowledges new writes

**Found by** an independent tester (a model) of the promises.

**How it showed.** Four of seven nodes were paused. Half a second later the other three, which held one shard, acknowledged a write. It was kept.

**Cause.** A plain write takes its shard's three replicas, and the barrier of the epoch before its own. That barrier shows that all owners were within reach, but an idle epoch stays open for a second or more.

**Fix.** With six members or more, an epoch that has idled for longer than a busy one lasts is closed first, and the write goes into the next. With fewer, three replicas are a majority.

**Test.** `FencingTest.threeOfSevenThatHoldAShardAcknowledgeNothingOnceCutOff`.

**Cost.** In such a cluster, a lone write after a lull waits for one more barrier. That was not measured.

**Left.** A write that comes within one epoch of the cut can still be acknowledged, and so can a later one on a node whose results are late, since its epochs then grow.
Holding every answer until its own epoch's barrier would end that. It was not built: each write would take an epoch longer, and would wait for the slowest node.
