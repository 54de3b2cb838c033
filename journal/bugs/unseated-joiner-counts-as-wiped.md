# A joiner that never heard of its seat counts as wiped

**Found by** a developer (a model), in looking for siblings of [the founder's case](unnamed-founder-counts-as-wiped.md).

**How it shows.** A fifth node asks to join, and is cut off before it hears the roster that names it. It is voted out. Two of the other four then lose their folders, and the link is mended. All five run, and the cluster stays down.

**Cause.** The joiner learns only a later roster, in which it is down. No roster that it knows has named its process, so it is blank, and with the other two a majority is.

**Fix.** The roster keeps the last process of a member that is down. A process that finds its own number there has the same proof as one that heard the roster which named it: that roster was decided after it started.
A member that has lost its folder has another process, and stays blank.

To trust a roster from before the join was not built. A member that has really lost its folder can get one too, from any peer that is behind.

**Tests.** `RestartTest.aJoinerThatNeverHeardOfItsSeatDoesNotCountAsWiped` failed without the fix. `aJoinerThatLostItsFolderSinceItsSeatCountsAsWiped` guards the limit.

**Cost.** Version 6 of the roster, with one more number for each member that is down.
