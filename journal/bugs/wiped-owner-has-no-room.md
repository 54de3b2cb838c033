# A wiped owner with no room keeps a cold start from serving

**Found by** an independent tester (a model) of [the fix for a full joiner](cold-start-fills-a-joiner.md). It shows without that fix too.

**How it shows.** All three nodes restart, one with an empty folder and no room for its copies. It stays the owner of three shards, and none of those becomes active. No read is answered, though the other two have everything. With room, or if only that node restarts, the cluster serves.

**Cause.** The history that an owner needs waits for room like any copy. At a cold start no replica is complete, so the owner stays, and nothing moved the shard once the others were.

**Fix.** A node whose shard waits for room asks to be marked slow. An owner that asks for that, and is not complete, gives way to a complete replica in the next roster. A successor would not do, since it follows an owner that runs.

| option | outcome |
|---|---|
| Move the shard whenever another replica is complete first | Not built. Every cold start would shuffle its owners |
| Have the node voted out | Not built. One of three cannot be |

**Tests.** `SmallDiskTest.aWipedOwnerWithNoRoomGivesWayAtAColdStart`, and `PlacementTest.anOwnerThatCannotLoadGivesWayOnceAnotherIsComplete`. The tester's case passed once on node processes.

**Cost.** None was measured.
