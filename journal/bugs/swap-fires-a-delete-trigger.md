# A swap fired a trigger that deleted referring rows

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** Two rows swapped a unique value. A trigger or a rule on deletes removed the rows that referred to them by a plain foreign key, and the sink showed as running.
`5074c773` has it too. An earlier fix had ended it, and [the fourth fix of cascades](sink-update-cascades-to-other-rows.md) brought it back.

**Cause.** The refill deleted and inserted the two rows, and looked for losses only where a foreign key acts on deletes.

**Fix.** If any foreign key refers to the table, and a trigger or a rule sees its deletes, a refill never deletes rows that stay. Counting all referring tables was rejected, since a deferred trigger runs after the count.

**Test.** `SinksBeyondKafkaTest.aSwapLosesNoReferringRowByAPartitionOrARule`.

**Cost.** Such a swap stalls even if the trigger is harmless or no row refers, and so does one through a view. That is part of the known issue `keyless_ranks_stall_a_sink`.
