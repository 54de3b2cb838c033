# A spare was promoted ahead of its own log

**Found by** the simulator, with guests.

**How it showed.** A node stopped on a failed check, just after a roster had made it an owner.

**Cause.** A spare that returns from a rest opens the last completed checkpoint, which can be ahead of its own copy of the log. The promotion put the log's cursor at an epoch that the log did not have.

**Fix.** Such a spare is not promoted within the routing term. It asks for a new one, as a resting spare does.

**Test.** `SparesTest.aSpareWhoseLogIsBehindItsCheckpointAsksForANewRoutingTerm`.
