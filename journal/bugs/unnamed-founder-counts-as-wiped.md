# A founder that is left out counts as wiped

**Found by** an independent tester (a model) of the operator's tools, in [an earlier fix](founding-names-a-minority.md).

**How it shows.** Three founders stand still by turns, so roster 2 names two of them. Before roster 3, one of those two is killed and comes back empty. All three run, and no roster follows in 120 s. The cluster has no data yet.

**Cause.** The founder that was left out counts as blank, though it has never lost its folder. With the one that has, a majority is blank, and may decide nothing.

| option | outcome |
|---|---|
| Count a folder with a vote under roster 1 as one from the founding | Built in `19f75c59`. It mended this case, in the simulator and on real nodes, and was undone for the one below |
| Wait until every founder asks for its seat | Not built. Among hundreds, all may never ask at once. And one that is named, but learns only a later roster in which it is down, would still be blank |

**Why it was undone.** An independent tester (a model) of the fix grew a cluster to five, wiped two founders, and gave the third its folder from just after its vote. The wiped two took roster 1 from it, voted, and so stopped being blank. The three served an empty cluster and confirmed writes. Without the fix they wait, and the later members bring all rows back.
The wrong guess was that only a true founding can bring a founder to vote under roster 1. If the third folder is from before its vote, nothing tells the three from a founding under way, and they [serve it anew](../rosters-that-branch.md#what-no-fix-can-reach) with or without that fix.

**Fix.** The founding needs every founder's promise, and each promise asks for a seat. Under roster 1 that wish no longer lapses, so roster 2 names them all. One that stands still is then voted out like any member, and [the roster remembers its process](unseated-joiner-counts-as-wiped.md).
No folder is trusted for what it holds, so the wiped founders of the case above stay blank.

**Test.** `RestartTest.aFounderThatStoodStillAfterItsPromiseDoesNotCountAsWiped`, which failed without the fix.

**Cost.** A founder that dies after its promise takes one more roster.
