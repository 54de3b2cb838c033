# A node that owns no shard fills its disk

**Found by** reading the code, in the fix of [full disks](merges-copies-and-deletes-fill-the-disks.md). It was shown in the simulator only.

**How it showed.** A node that had been marked as slow stood at its reserve, and the cluster went on taking writes, which that node had to store. One that is joining or draining is in the same state.

**Cause.** Shortages travel with barriers, and only owners send those.

**Fix.** Such a node tells the owner of one of its shards about its disk at every tick. That owner adds it to its own barriers, until no report has come for 2 s.

**Test.** `DiskFaultsTest.aFullDiskHoldsWritesBackThoughItsNodeOwnsNoShard`.

**Cost.** A new kind of message, ten times a second from each such node. A full node that is drained now holds writes back until it keeps no replica, and not only until it owns no shard.
