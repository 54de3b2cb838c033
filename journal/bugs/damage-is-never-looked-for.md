# Damage is never looked for, and a bad sector stops a node at each start

**Found by** an independent tester (a model) of durability, and by one who went through the admitted gaps.

**How it showed.** A replica with a flipped bit counted as complete for ever, so two more faults lost its shard. A sector that gave `EIO` stopped its node whenever a peer asked for a copy.

**Cause.** Start-up read only headers. Copies and scans read through a call whose failure stops the node.

**Fix.** `Scrubber` reads every delta that start-up found, and the replica is not complete until then. It reads all deltas again in rounds, at 5 MB/s and ten minutes apart.
All reads of checkpoints take an error for damage, which is fetched again. The simulator no longer excuses a bit that flipped while its node was stopped.

**Tests.** `CheckpointsTest`: `aReplicaThatReturnsWithDamageIsMendedBeforeItCounts`, `damageThatNobodyReadsIsFoundInTime` and `aSourceThatCannotReadItsFilesGoesOnAndIsMended`.

**Cost.** A restarted node is complete only after it has read its checkpoints. Not measured on large ones.

**Left.** Damage between two rounds. A replica that finds some while it runs stays complete while it fetches the delta again.
