# A sink that wrote through a view did not see the table under it

Found by an independent tester (a model) of the fixes to sinks and subscriptions.

**How it showed.** After two rows had swapped a unique value, a refill deleted and inserted them, which cascaded into another table. And a truncate of the table went unnoticed.

**Cause.** The sink looked for foreign keys to the view, and for the view's file. A view has neither.

**Fix.** Each such check covers the views, tables and partitions under the target.

**Test.** `SinksBeyondKafkaTest.aRefillThroughAViewCascadesIntoNoOtherTable` and `theTableUnderAViewIsFilledAgainAfterATruncate`.

**Cost.** A sink to a view refills it once after the upgrade, and whenever a table that the view reads is rewritten.

**What is left.** A table that only a view's trigger writes, and that the view does not read, is not seen. A refill could not put it right either, since it compares the view's rows. `sink_misses_a_triggers_table` shows it.
