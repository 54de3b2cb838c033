# One node's death bars every delete on full disks

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Four nodes were loaded to their reserve, and one was killed. The stand-ins' copies took the disks down to 8 MB, and waited. From then on a `DELETE` of one row got `53100`, so nothing but a `DROP` could make room for them.

**Cause.** Copies went down to one margin, while deletes need a margin and the size of the largest shard.

**Fix.** Copies leave what deletes need, and one margin more.

**Test.** `RoomTest.copiesLeaveRoomForDeletes`.

**Cost.** On a disk at its reserve, more shards stay at two complete replicas until there is room. New writes and checkpoints still go to three.
A replica that waits for its copy cannot merge, so deletes go in smaller rounds there. In the tester's case, a `DELETE` of a fifth of the rows got `40003` after 86 s, as saved but not all shown yet, and a `TRUNCATE` then took 82 s.
