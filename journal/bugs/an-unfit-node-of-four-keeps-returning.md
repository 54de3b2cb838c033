# An unfit node of four keeps returning

**How it showed.** An independent tester (a model) nearly filled one disk of four nodes. That node was voted out and taken back five times in 11 s.
When another node was then killed, the three that ran served nothing, and decided about 400 rosters in 40 s. Nothing was lost.

**Cause.** A node that is out counted itself as needed whenever only a bare majority was up, since that majority can vote nobody else out. Three of four is one.
So it came back, and was voted out again as unfit. Each time doubled its wait, and after the kill it waited a minute, while the dead node could not be voted out without it.
The rule was old, and a slow disk meets it too. Leaving for a full disk made it easy to reach.

**Fix.** An unfit node stays out while it gets answers to its own pings from every member that is up. Never voting the fourth node out would have left its disk stopping all writers.

**Test.** `DetectionTest.anAilingNodeOfFourStaysOutUntilAnotherFails`. The tester's case then took 10 rosters in all.
