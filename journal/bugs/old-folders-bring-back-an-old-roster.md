# Old or empty folders bring back an old roster

**Found by** four independent testers (models): of the promises, of durability, of the core under faults and of the operator's tools.

**How it showed.** Two members returned with old or empty folders, beside one that had been away or removed, while the others were late. The three served without saved rows, and acknowledged writes.
When the others returned, the higher roster number won, and one side's rows were gone. Real members exited as removed. With four members there were two rosters of one number, and nodes crashed.

**Cause.** `Quorum` allowed for one old folder among four, and trusted any full house. Two members could admit new ones. `Membership.learn` took any higher number.

**Fix.** See [rosters that branch](../rosters-that-branch.md), which also shows what is left.

**Test.** `OldFoldersTest`.

**Tests that changed.** Five had relied on the unsafe votes. In `RestartTest`, the node that is called back sleeps in a cluster of four, since three now take no newcomer without it.
The newcomers that lost power do so among five members that all return, where one of six stayed away. `FailoverTest` gives up two of six nodes at the same time, as the manual says.
Two cases of `FaultCasesTest` remove the destroyed third member before its replacement joins, and not after.

**Cost.** A cold start takes up to 1.2 s longer, and an even cluster needs all its members for one. A cluster of three with a dead member takes a new one only after `remove-node`.
Two emptied folders of three need `salvage`, as the guarantees already said. The roster has format 4, and grows by 17 bytes with each cold start.
