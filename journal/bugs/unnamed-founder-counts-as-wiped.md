# A founder that is left out counts as wiped

**Found by** an independent tester (a model) of the operator's tools, in [an earlier fix](founding-names-a-minority.md).

**How it showed.** Three founders stood still by turns, so roster 2 named two of them. Before roster 3, one of those two was killed and came back empty. All three ran, and no roster followed in 120 s.

**Cause.** The founder that was left out counted as blank, though it had never lost its folder. With the one that had, a majority was blank, and may decide nothing. The earlier fix had held only while no folder was lost.

**Fix.** A folder with a vote under roster 1 counts as one from the founding, which is an old copy at worst. Every founder has such a vote, since roster 2 takes them all.

**Why votes stay safe.** A node that restarts with roster 1 on its disk was already counted so, with a vote or without. So the fix gives a node only the standing that a restart just after its vote gave it.
It is still not `SURE`. A wiped founder begins with roster 1 too, but gets a vote only from a proposer that has every founder's promise under that roster.

| option | outcome |
|---|---|
| Wait until every founder asks for its seat | Not built. Among hundreds, all may never ask at once. And one that is named, but learns only a later roster in which it is down, would still be blank |

**Tests.** `RestartTest.aFounderThatTheFoundingLeftOutIsNotTakenForWiped` failed without the fix, at seed 2. `foundersThatAreWipedLaterStillCountAsWiped` guards the limit. The tester's case got whole with the fix.

**Cost.** None that was measured.
