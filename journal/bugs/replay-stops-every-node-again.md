# Each restart replays what stopped the nodes, and stops them again

**Found by** independent testers (models) of the dataflow and of stress.

**How it showed.** After a flood, no restart brought the cluster back, so nothing could be dropped.

**Cause.** A view was barred only if one operator could be blamed twice.

**Fix.** A node counts how it has stopped since it last got past a replay. From some count on it halts every operator in the replayed epochs, and the views are built again.

**Tests.** `FailedStartsTest`, `FloodTest.oneNodeThatReplaysOnlyItsTablesLosesNoRowAndHasTheViewsBuiltAgain`.

**Cost.** Six kills in a row during replays also have the views built again. A table write or a catalog that is itself too large for the heap still needs a larger one.

**What failed.** Counting every stop in a replay alike was dropped: two kills would have ended every subscription. The JVM exits at once when its heap is full, so a nearly full heap is noted beforehand.
