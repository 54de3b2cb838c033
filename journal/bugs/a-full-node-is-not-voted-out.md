# A full node is not voted out

**Found by** an independent tester (a model) of guests and membership.

**How it showed.** One of two owners among six nodes neared its disk's reserve, and stayed. So did two full nodes of seven, though both asked to go. All writes were refused.

**Cause.** Whether most have room was counted over shards, so guests did not count, and one of two was too many. And a full disk was reported like a slow one, of which only a quarter may go, since more mean load.

**Fix.** Each guest tells an owner whether its disk and heap have room, and the barrier counts it like a shard. A full disk is reported as such. It has checked that others have room, so the quarter does not apply to it.

**Slow disks, later.** Two disks of seven with syncs of 1.5 s stayed too, and held up the rest. Load that slows one disk so much would take the others past 250 ms as well. So disks with eight syncs in a row over a second go while most nodes are well. Between 250 ms and a second the quarter still holds.

**Test.** Two cases in `GuestsTest`, and `DiskFaultsTest` for the slow disks.

**Cost.** Two small messages a second from each guest with no replica.
