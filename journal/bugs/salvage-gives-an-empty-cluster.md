# `salvage` gives an empty cluster

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One node of three got a new disk, and the other two died before it had copied anything. `salvage` succeeded. The cluster had no tables, and took writes.

**Cause.** `Placement.salvage` took any survivor in a shard's group for enough, and then cleared the list of complete replicas, which was the only evidence.

**Fix.** It asks what a failover asks: a complete replica, or all holders. A survivor that had just restarted with its own folder is not complete either, and may have everything.
So `--force` overrules the refusal.

**Test.** `PlacementTest.aSurvivorThatWasStillCopyingIsSalvagedOnlyByForce`. `RestartTest` salvages by force, since its nodes report no replicas.

**Cost.** None but that option.
