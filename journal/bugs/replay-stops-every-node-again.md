# Each restart replays what stopped the nodes, and stops them again

**Found by** independent testers (models) of the dataflow and of stress.

**How it showed.** After a flood, no restart brought the cluster back, so nothing could be dropped.

**Cause.** A view was barred only if one operator could be blamed twice.

**Fix.** A node counts how it has stopped since it last got past a replay. From some count on it halts every operator in the replayed epochs, and the views are built again.

**Tests.** `DeadlyViewTest.nodesThatKeepStoppingReplayOnlyTheirTablesAndBuildTheViewsAgain`, `FailedStartsTest`, `FloodTest.oneNodeThatReplaysOnlyItsTablesLosesNoRowAndHasTheViewsBuiltAgain`.

**Cost.** Six kills in a row during replays also have the views built again. A table write or a catalog that is itself too large for the heap still needs a larger one.

**What failed.** Counting every stop in a replay alike was dropped: two kills would have ended every subscription. Noting a nearly full heap beforehand missed
most deaths on real nodes, which came within one poll, so the JVM now leaves a file as it exits. And a rebuilt view that went live before its rows were saved stopped the nodes again, with nothing to blame.
Such a rebuild now stays on trial until a cut is safe.
