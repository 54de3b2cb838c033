# Renaming a column of a sink's `key` stalled it

Found by an independent tester (a model) of what Dunlin assumes of other systems.

**How it showed.** The rename succeeded, and the sink stalled until it was altered.

**Cause.** A rename changed other options that name columns, but not this one.

**Fix.** It does from level 8 on, and the drop of such a column is refused.

**Test.** `SinksBeyondKafkaTest.itsOwnKeyFollowsARename`.

**Cost.** None.
