# A dead member that holds nothing blocks a restart

**Found by** a tester (a model) who went through the journal's admitted gaps.

**How it showed.** One node of five had been dead for long, and the cluster was whole. Two others restarted, and all four waited for an operator. So did any cold start.

**Cause.** Restarted nodes wait for every voter that could know of a later roster, and every member was a voter.

**Fix.** A member that has been down for two minutes loses its vote, if the cluster is whole and four voters remain. That roster is interim, like any that shrinks the majority.
The member gets its vote back with its seat. Removing it was the other option, but it would then need an operator and an empty folder to return.

**Found on the way.** A storm with votes lost at once put back a folder from before its node had left and joined again. The node took itself for removed, and the cluster waited for it.
Such a folder now counts as an old copy of the member at its address.

**Tests.** `RemovalTest.aMemberThatHasLongBeenDownBlocksNoRestartAndCanReturn`, `FaultsTest.theSameWhileAbsentMembersLoseTheirVotesAtOnce` and `OldFoldersTest`.

**Cost.** One more list in the roster. A cluster of four still waits for its fourth.
