# A joiner that never heard of its seat counts as wiped

**Open.** Found by a developer (a model), in looking for siblings of [the founder's case](unnamed-founder-counts-as-wiped.md).

**How it shows.** A fifth node asks to join, and is cut off before it hears the roster that names it. It is voted out. Two of the other four then lose their folders, and the link is mended. All five run, and the cluster stays down.

**Cause.** The joiner learns only a later roster, in which it is down. No roster that it knows has named its process, so it is blank, and with the other two a majority is.

**Why it is not fixed.** Its only evidence is a roster from before it joined. A member that has really lost its folder can get such a roster too, from any peer that is behind. To trust it could let a wiped majority vote, which is worse than a stop.
A safe fix would keep in the roster which process a member last had. That changes the roster's format, and was not tried for lack of time.

**Test.** `unseated_joiner_counts_as_wiped` showed it in 6 runs of 6. It rests on a race, since the joiner must have asked before it is cut off.
