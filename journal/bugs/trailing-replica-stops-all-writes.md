# A replica that trailed stopped all writes

**Found by** a simulation in which a host took 85% of one machine.

**How it showed.** Results came in time for 20 s. Then every node refused writes with `53000`.

**Cause.** Spares hide a node whose event loop falls ever further behind, and its pings are answered by another thread. But a checkpoint needs all three replicas of every shard. An owner that lagged did the same, if other marks had used up the budget for hand-overs.

**Fix.** Such a node [has itself voted out](../slow-machines.md#a-node-that-trails-for-good), and a slow mark ends soon after its move.

**What is left.** Nodes that trail on more than one machine in 32 stay, since that looks like an overload.

**Test.** `SparesTest.aReplicaThatFallsEverFurtherBehindIsVotedOutAlone`, and `StarvationTest`.
