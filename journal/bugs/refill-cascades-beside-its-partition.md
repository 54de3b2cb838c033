# A refill cascaded to partitions and to hidden rows

**Found by** an independent tester (a model) of the fixes to sinks.

**How it showed.** A refill with no `TEMPORARY`, or a swap of a unique value, deleted referring rows, and the sink showed as running. They were in a sibling partition or a partitioned table, or row security hid them in the sink's own table.
It came with [the fourth fix of cascades](sink-update-cascades-to-other-rows.md). `5074c773` loses them only at a swap.

**Cause.** `ChangedRows` left out all tables with the sink's partition root, though only the sink's rows come back. It also counted a partitioned table's root, which has no rows.

**Fix.** It counts each partition of each referring table, except the sink's own. Under row security it counts those too, so that any delete from them is undone.

**Test.** `SinksBeyondKafkaTest.aSwapLosesNoReferringRowByAPartitionOrARule`, and `fixed/test_refill_cascades_beside_its_partition.py`.

**Cost.** Under row security, a table whose foreign key to itself acts on deletes stalls at such a refill even if no row is hidden.
