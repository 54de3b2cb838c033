# A correction under a large running total ends its subscriptions

**Found by** the author of [another fix](shared-or-wide-replace-ends-subscriptions.md), from reading, and then shown on real nodes.

**How it showed.** A view had a running total over 200,000 rows, on heaps of 256 MB. One `UPDATE` of the first row revised them all. The subscriber got `55000`, and the view was built again. With 40,000 rows in the partition, it got every change.

**Cause.** Most floods are found at the sender, so the view's last operator halts before that epoch and has its [last rows](../last-rows.md). Here the operator's input is one row, and its own changes pass the bound.
By then it has taken the epoch, on this shard and on the others, so no version's rows are left to take a difference from. Many subscribed views on one operator can pass the bound in the same way.

**Fix.** The changes were held as objects, with both rows of each replace, and against a shard's even share of the bound. A window function or rank now has them encoded as they come, with short replaces, and they count at that size.
They may also take half as much as the operator's partitions do, which have a limit of their own. A narrow row's change takes less than that, so such a partition can be revised at any size that fits in memory.
Replaces can be found lot by lot only because such an operator gives a key at most one old row and one new one. That does not hold in a new view's first epoch, which is left out.

**Test.** `RevisedPartitionTest`, whose three cases were seen to fail without the fix. On real heaps of 256 MB, subscribers got all of two corrections in a row under 200,000 and 400,000 rows, under 100,000 rows with 128 characters, and for three views of one partition of 200,000.

**Cost.** In such an epoch a node may hold up to a fifth of its heap more.

## Wide rows

A wide row's change takes as much as the row, so 30,000 rows of 1 kB still ended the subscription. We raised the allowance to the partitions' whole size, and a node ran out of heap at 80,000 rows.
We took that for the change's fault, but the half had done the same: **with 72,000 and 80,000 such rows, it stopped nodes in two runs of three.** The allowance grew with the partition, and so was largest where the least room was left.

Now the changes may take as much as the partitions, while both together stay within 3/8 of the heap. These runs had three nodes with heaps of 256 MB, and one run for each cell.

| rows of 1 kB | half of the partitions | now |
|---|---|---|
| 30,000 | the subscription ends | |
| 50,000 | | two corrections come whole |
| 72,000 | a node runs out of heap | no node stops |
| 80,000 | the subscription ends. In another run, two nodes run out of heap | no node stops |

400,000 narrow rows still come whole. A narrow partition of over a quarter of the heap now has less room for its changes than before. `test_wide_partition_stops_nodes` and a case of `RevisedPartitionTest` hold the two ends.

## What is left

Past about a fifth of the heap, a partition of wide rows still ends the subscription. So can many subscribed views of one operator. An epoch's changes are whole in memory until its checkpoint, so those need last rows.

| option | result |
|---|---|
| Take the epoch back in the operator's stores | Not possible after a restart, since merges keep no versions |
| Read the version before, while the shards still have it | Built once for all floods, and replaced: it served only subscribers that were there and quick |
| Keep every such view's rows in one more operator | Argued, not built. A view with no subscriber would then pay for each revision, and be flooded where it is not now |
| Keep a copy only while there are subscribers, and halt it with the view | Argued, not built. It looks right, but doubles such a view's state and traffic, and does not cover many views on one operator |
| Have the flooded shard alone take its input back, and the subscriber's node take back the other shards' kept changes | Argued, not built. The frozen rows would be no version's, so each reader of last rows would need a second rule |

The known issue `wide_partition_ends_subscription` shows it.
