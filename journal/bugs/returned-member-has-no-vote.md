# A member that has lost its vote cannot help when it is back

**Found by** an independent tester (a model) of the operator's tools. The fix of [a dead member that blocks a restart](a-dead-member-blocks-a-restart.md) caused it.

**How it showed.** One node of five was paused for over two minutes. Two others died, one after the other, and the first ran again. Three of five were up, and nothing was served. With a drain in place of one death, the returned node waited to join.

**Cause.** Four voters bear one failure, where five bear two, and only a majority of the voters can give a vote back.

**Fix.** A vote is taken away only while four members are up. Once only three are, those give the votes back, as far as they stay a majority.

**Tests.** `RemovalTest`: `aMemberThatHasLongBeenPausedMakesAMajorityWithTwoOthers` and `aMemberThatHasLongBeenDownMakesAMajorityAfterADrain`.

**Cost.** With three members up, a cold start waits for the absent ones again. It waited for one of them already.

**Left.** If half of the voters fail before a roster can follow, the returned member is still of no help. Counting its vote is unsafe. Say A, B and the returned E go on, and later A and B get folders from before that.
A, B, C and D then have just the disks of a cold start while E had no vote, where they must go on without E, and they would lose what E has. So either that cold start waits, or this case does.
Undoing the earlier fix was weighed. A dead member and a restart are far likelier than a long absence and two deaths at once, and neither case loses anything.
