# A sink that wrote through a view did not see the table under it

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** After two rows had swapped a unique value, a refill deleted and inserted them, which cascaded into another table. And a truncate of the table went unnoticed.

**Cause.** The sink looked for foreign keys to the view, and for the view's file. A view has neither.

**Fix.** Each such check covers the views, tables and partitions under the target.

**Test.** `SinksBeyondKafkaTest.aRefillThroughAViewCascadesIntoNoOtherTable` and `theTableUnderAViewIsFilledAgainAfterATruncate`.

**Cost.** A sink to a view refills it once after the upgrade, and whenever a table that the view reads is rewritten.

## A view that hides its trigger's table

A table that only a view's trigger writes was not seen. A refill could not put it right either: it compares the view's rows, and would insert all of them again.

**Fix.** After a try's first delivery that ends with an insert, a view must show a row. Otherwise the delivery is rolled back, and the sink stalls.

**Test.** `SinksBeyondKafkaTest.aViewThatHidesWhatItsTriggerWritesStallsItUntilItReadsThat`.

**Cost.** A view that only takes inserts, and shows none, no longer serves as a target.

## What was left

PostgreSQL records no dependency on a table that a function's text reads. If the view reads its table only so, a truncate is noticed only once the sink misses a row. `sink_misses_a_triggers_table` shows it.
The tables could be learned from the session's locks, but only by running that function before each delivery. That was not built.

**Closed** by [a rule for targets](../sink-targets.md), which refuses this set-up. The code and the tests named above went with it.
