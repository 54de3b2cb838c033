# A cluster from copies of running folders has part of a write

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Five folders were copied one after another, around an `INSERT` of 100 rows. The restored cluster started with no warning, and had 76 to 88 of them.

**Cause.** One shard's three replicas were copied before the write, and the log with its decision after it. Logs that are one epoch apart look like a crash, so the decision won without that shard's piece.
A holder that is given up with `--force` could do the same.

**Fix.** When owners change, one shard logs a veto in each epoch that some log has open, and no commit wins that epoch. In a real crash none of them was acknowledged, since that takes the epoch's barrier. A gateway that has lived tries again.

A sibling was found by reading. Another shard's checkpoint of the unclosed epoch would have kept the lost write's effects. A checkpoint waits for its epoch's barrier, so it now shows any log that has not closed that epoch to be outdated, and not only its own shard's. The cluster then says that it cannot go on.

**Not built.** A decision could list its pieces, and each shard report those that it has. That would add a row for each piece to every barrier. Telling a copy by its inodes would miss snapshots of a volume, and refuse good copies of killed nodes.

**Tests.** `RunningCopiesTest`, whose six cases all failed without the veto, and `ResumingTest.aLogThatHasNotClosedAnotherShardsCheckpointWasRolledBack`.

**Cost.** One or two notices at each change of owners, and a retry of the commits under way. One more number in the handshake. Where a shard's last epoch is given up, all commits of that epoch go with it.

**What no fix can reach.** A client saves one row on shard X, and then one on shard Y, in the same epoch. X is copied before both, and Y after both. Those are the disks of a crash in which only the second write was ever sent, and the cluster must start from them.
So such a backup has all that was saved before the copying began, but any choice of what was saved during it.
