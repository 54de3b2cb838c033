# A `DROP` leaves the disks just above their reserve

**How it showed.** `KeptChangesTest.aDropFreesThemThoughANodeRestartsJustAfterIt` failed at `609e62a2`: 33.7 MB stayed on a disk of 50. Later commits passed, by chance.

**Cause.** The dropped table's own rows freed 0.5 MB on the fullest disk, which ended the shortage. Its kept changes went only if a disk was still at its reserve after 10 s, so they stayed.
The next few writes would have filled the disk again, with no remedy pending. The bug is older than the smaller files that moved the test onto this edge.

**Fix.** After a `DROP` or a delete on a full disk, the changes also go if less than a reserve is spare. Checkpoints keep their pace until then, since an idle cluster merges only once a minute.

**Tests.** `KeptChangesRemedyTest`. The test above passes at `609e62a2` with this change alone.

**A first try** went by `Shortage.SPARE_DISK`, which says something else, and did not hurry the checkpoints. The test still failed.

## After a restart

**How it showed.** With [log first](../log-first.md), `KeptChangesTest.aDropFreesThemThoughAllNodesRestartJustAfterIt` left 34 MB on disks that had 4 MB to spare.

**Cause.** A new term weighs a recent `DROP` again, but took it for one on a roomy disk unless a disk was at its reserve just then. A restart can end that state by itself, since a disk stays short until it has some margin, and a new process has forgotten that.

**Fix.** A `DROP` from before the term counts as one on a full disk. So its changes go if less than a reserve is spare after 10 s.

**Test.** That one, and `KeptChangesRemedyTest.aDropJustBeforeARestartCountsAsOneOnAFullDisk`.
