# One machine voted sound nodes out

**Found by** a run of 800 real nodes, eight on each machine.

**How it showed.** One starved machine lost its links to seven others. Within seconds five sound nodes were voted out, and only one of its own. A shard then went to one of its nodes, and no version came for 70 s.

**Cause.** Two accusers made a verdict, also if both were on one machine. A machine's nodes lose the same peers, so they agreed with each other sooner than the others did about them.

**Fix.** Accusers count by machine, if the cluster has four or more. Of a link that stays broken, the end whose machine has trouble with fewer others is never at fault.

**Test.** `DetectionTest.aMachineThatCannotReachSeveralOthersLosesOnlyItsOwnNodes`.
