# A large correction ends its views' subscriptions, and suspends a table's join with itself for good

**Found by** an independent tester (a model) of the known issues.

**How it showed.** One rate changed 1.2 million rows on heaps of 256 MB. The subscriber got `55000`. A view that joined a table with itself was never built again.

**Cause.** A flooded view lost its rows at once, so no difference to its rebuild could be found. A join with itself was taken for a runaway.

**Fix.** A flood leaves an operator just as it was before that epoch, so it keeps its rows. A subscriber's node works out [the difference](../last-rows.md) from those, and gives it as one version.
A join with itself is [built again](../floods-and-rebuilds.md) like any other.

**Tests.** `LargeVersionTest.aLiveSubscriberGetsTheDifferenceAcrossARebuild`, which fails without the difference, and `LargeCorrectionTest.aViewThatJoinsATableWithItselfIsBuiltAgainToo`.
`KeptRowsTest` compares subscribers' copies through floods and faults.

**Cost.** Each such subscriber scans the view twice, and needs disk for both results.

**Left open at first.** [An aggregate that is split or behind a threshold](shared-or-wide-replace-ends-subscriptions.md).

**What failed.** The shards' own difference, as for a replace, was ruled out: it is held in memory. The first version never crossed on real nodes. It wanted the subscriber to be exactly
at the view's last version, but versions with no changes are passed over.
