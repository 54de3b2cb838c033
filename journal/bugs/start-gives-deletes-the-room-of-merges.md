# After a start, a delete takes the room of merges

**Found by** a fixer (a model), in one of twelve variants of a simulated test of full disks.

**How it showed.** All nodes were killed during a committed `DELETE` at the reserve. After the start it took all the spare room of one node, and then stood still for good.

**Cause.** Deletes [leave room](deletes-take-the-room-of-merges.md) to merge the largest shard. Shards were first weighed three safe cuts after a start, and until then counted as empty.

**Fix.** A start weighs each shard whose files take over an eighth of the spare room.
Counting the files' whole size was not built: with garbage that can be twice too much, and a replay would then halt views for want of room.

**Test.** `FullDiskTest.aStartKeepsTheRoomOfMergesFromDeletes`. Without the fix a node had 11.2 MB to spare, where under 7 MB are right. Twelve such variants pass.

**Cost.** On a disk that is filling up, a start also reads the directories of the shards that the node only follows.
