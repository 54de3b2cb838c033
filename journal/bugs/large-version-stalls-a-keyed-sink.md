# A large version stalled a sink though no row was at stake

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** A cascading foreign key referred to a unique column beside the key. A version deleted one row and inserted 30,000 others. With no `TEMPORARY` the sink stalled. It came with [the fourth fix of cascades](sink-update-cascades-to-other-rows.md).

**Cause.** Deletes and inserts are paired within one part, so any version in several parts that had both took a refill.

**Fix.** `DeletedValues` keeps the referred values that such a version deletes, and only an insert of one of those takes a refill. Exempting tables with a key again was rejected: a value that passed to another key would cascade.

**Test.** `SinksBeyondKafkaTest.aLargeVersionNeedsARefillOnlyIfAReferredValueComesBack`.

**Cost.** About 8 MiB at most during such a version.

## What was left

A version still takes a refill if a value comes back, if it deletes more values than fit (some 70,000 short ones), or if equal values of the referred column can differ in text, as floats do. With no `TEMPORARY` that stalls while another table's row refers: `large_version_stalls_a_keyed_sink`.

**Closed** by [a rule for targets](../sink-targets.md), which refuses this set-up. The code and the tests named above went with it.
