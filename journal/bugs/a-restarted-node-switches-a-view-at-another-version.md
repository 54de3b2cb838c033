# A restarted node switches a view at another version

**Found by** an independent tester (a model) of guests and membership, by reading. A unit test confirmed it. It was not seen on real nodes.

**How it showed.** Two views share an operator, and both are replaced. Once the second has switched, the first needs no copy of its rows, and switches in the next epoch with any control record. If that has only the clock or a subscription, a node that starts from a checkpoint has another catalog than the rest.

**Cause.** `ViewChanges.settle` ran in every epoch with control records, but checkpoints keep only the lasting ones, so a start skips the other epochs.

**Fix.** From level 8, builds are settled only in an epoch with a lasting record. A built replace gets one soon, since `PastRows` repeats its order every 500 ms.

**Test.** `FailingDefinitionsTest.noViewSwitchesInAnEpochThatARestartSkips`.

**Cost.** Such a replace may take half a second longer.
