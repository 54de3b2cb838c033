# Empty founders make a second cluster

**Found by** an independent tester (a model) of durability, and by one who went through the journal's admitted gaps.

**How it showed.** The three founders of a grown cluster were started with empty folders and their old `--join`. They founded a new cluster at the live one's addresses, and acknowledged writes.

**Cause.** `Entrance` founded as soon as all listed nodes were blank. The live cluster called them, but a node with no identity turned those calls away.

**Fix.** A cluster is founded only on an order: the file `found` in one founder's folder, which `dunlin found` makes and the founding uses up. A blank founder that a cluster calls joins it, if most of its list are members. [The options](../founding-order.md).

**First fix, which was not enough.** The first founder listened for such calls for 2.4 s. Founders that no member could reach still made a second cluster, since they are in the same state as at a first start.

**Wrong guesses.** At first any called node joined. An independent tester (a model) founded a new cluster with one address of another's dead member, and all three founders joined that other cluster.
The listening time was doubled when the founders of `StartingTest` founded a cluster unheard. A trace showed another cause: a node that was closing still took its peers' new calls and never answered them. It now stops listening first.

**Tests.** `StartingTest`: `emptyFoundersWaitForAnOrderAndUseItUp`, `emptyFoundersJoinTheClusterThatCallsOneOfThem` and `newFoundersAtADeadMembersAddressDoNotJoinItsCluster`.

**Cost.** One more step for whoever founds a cluster by hand, and a flag in the founders' answer on the wire. The wait of 2.4 s is gone.
