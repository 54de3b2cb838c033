# A full node is not voted out

**Found by** an independent tester (a model) of guests and membership.

**How it showed.** One of two owners among six nodes neared its disk's reserve, and stayed. So did two full nodes of seven, though both asked to go. All writes were refused.

**Cause.** Whether most have room was counted over shards, so guests did not count, and one of two was too many. And a full disk was reported like a slow one, of which only a quarter may go, since more mean load.

**Fix.** Each guest tells an owner whether its disk and heap have room, and the barrier counts it like a shard. A full disk is reported as such. It has checked that others have room, so the quarter does not apply to it.

**Not changed.** If over a quarter of the disks are slow, and none hangs, all of them stay: the known issue `many_slow_disks_hold_up_the_rest`.

**Test.** Two cases in `GuestsTest`.

**Cost.** Two small messages a second from each guest with no replica.
