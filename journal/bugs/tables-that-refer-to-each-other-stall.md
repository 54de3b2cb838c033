# Tables that refer to each other stalled a sink

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** Staff referred to teams, and teams to staff. A refill stalled under a trigger that sets a column, or under a rule if a unique value was reused. With no `TEMPORARY`, some deletes stalled. It came with [the fourth fix of cascades](sink-update-cascades-to-other-rows.md).

**Cause.** Any cycle of foreign keys counted as a way back for a delete, even one of `SET NULL`. Such a table's refill had to end equal in every column, and could delete first only in a statement that rules forbid.

**Fix.** A foreign key that only sets columns is no way back, unless something refers to those or its table is partitioned. A refill may also delete, update and insert in turn, if the statistics show that no statement changed a further row of the table.

**Test.** `SinksBeyondKafkaTest.aRefillOfTablesThatReferToEachOtherPassesARule`.

**Cost.** A refill that needs the later ways makes one more attempt first.

## What was left

`tables_that_refer_to_each_other_stall`: a delete that does cascade back takes a refill, even if the same version makes the same changes. So does any delete in such a cycle if `track_counts` is off. With no `TEMPORARY`, that refill may stall.
A count cannot tell these from damage. Holding all deletes until after the updates was weighed and not tried: an update that takes a deleted row's unique value would then stall instead.

**Closed** by [a rule for targets](../sink-targets.md), which refuses this set-up. The code and the tests named above went with it.
