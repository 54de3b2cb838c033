# A replace of a shared or wide view, or a flood of a moving one, ends its subscriptions

**Found by** the author of the [first fix](no-resuming-across-a-rebuild.md), and the wide rows by an independent tester (a model) of that fix.

**How it showed.** A replace changed every row of 300,000 groups and kept their aggregate, or every one of 20,000 rows of 1.6 kB. The subscriber got `72000`.
After a flood it got `55000`, if the view's aggregate was split, moving or behind a threshold, or if another view was being built over it.

**Cause.** No [last rows](../last-rows.md) were kept in three cases. The planner took a view for small by its count of rows, where the shards give up by bytes. It froze only operators that were at rest.
And it cannot freeze one that other views still read.

**Fix.** Every replaced view keeps its last rows. An operator that moves has all its rows at each version, so it is frozen like any other. A subscribed view that shares its last operator is first built into a copy, which is frozen in its place.

**Tests.** `LargeReplaceTest.aViewOfFewWideRowsGivesTheDifference` and `aViewThatLeavesItsAggregateToTheNextGivesTheDifferenceThroughARestart`, and `FloodedLayoutsTest`.
`RandomViewsTest` and `ThresholdTest` retire views at random moments, and compare their last rows with a recomputation.
The test that required a `72000` with no part of the difference was dropped with this fix, which a reviewer (a model) noticed. It is back, with a copy that a full disk halts.

**Cost.** A replace whose view shares its last operator waits a few epochs for an order, which is new in format 6. With subscribers it also waits for the copy, which takes disk for as long as the changes are kept.
After a replace, the changes of a small subscribed view are now kept with their old rows too. None of that was measured.

**A copy that halts.** A replace went on without it, and its subscribers got `72000`. From level 9 on the replace fails with `54000`, and they go on. To start the copy over was the other choice, but one that floods each time would hold the replace for ever.
`aReplaceWhoseCopyHaltsGivesWayToTheSubscribersAndCanBeMadeLater` tests that. The test of the `72000` now fills the disks after the switch.

**Left.** No copy is made for a first subscriber that comes between the order and the switch.
