# A full node that is taken back fills its disk

**Found by** an independent tester (a model) of membership. A fixer (a model) saw that the node also stops.

**How it showed.** One of four nodes was out for its disk of 80 MB, and another was killed just after a load. The first was taken back. Either its copies left no room for a `DELETE` of one row, or it used its last 29 MB within 4 s and exited, which left no majority.

**Cause.** There were three.

- A new replica gets all of the log and the deltas since the safe cut, and those never wait for room. They are bounded by the fullest disk, but only among the nodes that are up.
- A copy left room to merge the largest shard as it was before that copy.
- Short deltas came in bundles that booked no room, for all shards at once.

**Fix.** While one more failure would bring it back, a full node tells the others its room, and that bounds their unsaved changes. Copies count what they add to their shard, and bundles book their room.
If the node gets into its last margin all the same, it drops its work before the next message, and the roster marks it *spent*. It still votes, so the others can take over the dead node's shards and serve their last version.

| option | outcome |
|---|---|
| Only count a copy towards its shard | Tried first. The node still filled its disk, since 18 MB of the 29 were log |
| Let new deltas and the log wait for room | Not built. The shards would be active and never recover, so reads would hang too |
| Let a cut be safe on two disks | Not built. It weakens a promise |
| Bound the others by any room, however small | Not built. They would crawl for the sake of a node that could not help |

**Tests.** The four cases of `SmallDiskTest` with four nodes overfilled the disk without the fix. `CheckpointsTest.aCopyOfHistoryWaitsForRoomAndHoldsUpNoCut` expected a copy to end on a disk that then had no room for deletes. It now expects that copy to wait, and to end on a larger disk.

**Cost.** Beside a small full disk, three nodes checkpoint more often. In one run each on crowded cores, the tester's 90 MB took about 40 s in place of 15 s. A copy needs more room before it ends. The roster has one more flag.
Writes need three disks, so with one node dead and one spent, of four, deletes get `57P03`.
