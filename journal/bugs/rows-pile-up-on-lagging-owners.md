# Rows piled up on owners that their spares had outrun

**Found by** a bulk load on seven real nodes with two shards.

**How it showed.** Both owners' heaps were 78% full after a full collection, and writes then got `53200`.

**Cause, in part.** The pace [follows a shard's quickest runner](../slow-machines.md#the-quickest-runner-sets-the-pace), and only an owner's recent changes held writes back. The rows that waited for a lagging owner's worker were counted nowhere.
Among many shards the other owners' changes bound them, since no checkpoint is completed meanwhile. Here all owners lagged. That is argued from the code, and the real run was not repeated.

**Fix.** The rows of the epochs that only a spare has finished count as four times their size in recent changes.

**Test.** `LaggingOwnersTest`.
