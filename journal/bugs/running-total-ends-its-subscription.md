# A correction under a large running total ends its subscriptions

**Found by** the author of [another fix](shared-or-wide-replace-ends-subscriptions.md), from reading, and then shown on real nodes. **It is still open.**

**How it showed.** A view had a running total over 200,000 rows, on heaps of 256 MB. One `UPDATE` of the first row revised them all. The subscriber got `55000`, and the view was built again. With 40,000 rows in the partition, it got every change.

**Cause.** Most floods are found at the sender, so the view's last operator halts before that epoch and has its [last rows](../last-rows.md). Here the operator's input is one row, and its own changes pass the bound.
By then it has taken the epoch, on this shard and on the others, so no version's rows are left to take a difference from. Many subscribed views on one operator can pass the bound in the same way.

| option | result |
|---|---|
| Take the epoch back in the operator's stores | Not possible after a restart, since merges keep no versions |
| Read the version before, while the shards still have it | Built once for all floods, and replaced: it served only subscribers that were there and quick |
| Keep every such view's rows in one more operator | Argued, not built. A view with no subscriber would then pay for each revision, and be flooded where it is not now |
| Keep a copy only while there are subscribers, and halt it with the view | Argued, not built. It looks right, but doubles such a view's state and traffic, and does not cover many views on one operator |

**Test.** The known issue `running_total_ends_subscription`.
