# Empty founders make a second cluster

**Found by** an independent tester (a model) of durability, and by one who went through the journal's admitted gaps.

**How it showed.** The three founders of a grown cluster were started with empty folders and their old `--join`. They founded a new cluster at the live one's addresses, and acknowledged writes.

**Cause.** `Entrance` founded as soon as all listed nodes were blank. The live cluster called them, but a node with no identity turned those calls away.

**Fix.** A blank founder that is called by a member of some cluster answers no other founder from then on. It joins that cluster if most of its list are members of it, and otherwise waits and says why. The first founder waits 1.2 s once all are there, and then asks them all again.
A cluster calls its absent members every second.

**Wrong guess.** At first any called node joined. An independent tester (a model) founded a new cluster with one address of another's dead member, and all three founders joined that other cluster.

**Tests.** `StartingTest`: `emptyFoundersJoinTheClusterThatCallsOneOfThem` and `newFoundersAtADeadMembersAddressWaitUntilItIsRemoved`.

**Cost.** A founding takes 2.4 s longer. The first wait was 1.2 s, for a call that comes each second. That was doubled on a wrong guess, when the founders of `StartingTest` founded a cluster unheard. A trace showed the cause: a node that was closing still took its peers' new calls and never answered them, which held up their links for 6 s. It now stops listening first. A peer whose call hangs for another reason is still unheard for that long.

**Left.** Blank founders that no member can reach are in the same state as at a first start. Only an explicit order to found could tell the two apart.
