# The first snapshot of a tree stalled

**Found by** an independent tester (a model) of fixes to sinks.

**How it showed.** A valid tree of over 256 kB never reached an empty table that refers to itself. Each try got `23503`. `5074c773` has it too.

**Cause.** An empty table was filled by several inserts, in no order, and each was checked by itself.

**Fix.** Such a table gets its first snapshot by way of the temporary table, in one statement. That needs the right `TEMPORARY`.
At first a whole refill ran, which a tester (a model) showed to fail if a trigger sets a column. Now only the insert does.
That way was still taken only after a first try had failed, so the sink showed a stall, and then paused for nine times as long as that snapshot had taken. A table that refers to itself now takes it at once.

**Test.** `fixed/test_first_snapshot_of_a_tree_stalls.py` and `test_first_snapshot_of_a_tree_is_refused.py`.

**Cost.** A second copy of that snapshot there, while it is written.
