# The split of an aggregate over a join's hot key floods its view, again after each rebuild

**Found by** an independent tester (a model) of the core.

**How it showed.** 40,000 rows of 1.5 kB were inserted, 95% for one merchant, under `max` over a join, on heaps of 256 MB. The aggregate was split, the view was flooded, and its subscriber got `55000`. The rebuild kept starting over.

**Cause.** A join gives its rows to a move by its key, so one step had all of the hot key. The rebuilt aggregate was as hot as the first, and got the same order.

**Fix.** The plan notes the tables of a join that was giving rows to a flooded operator. Nothing that reads a join of those tables is split, spread or put behind a threshold again.
The subscriber [crosses the one rebuild](shared-or-wide-replace-ends-subscriptions.md).

**Tests.** `FloodTest.aSplitThatOneKeyOfAJoinHasFloodedIsNotTriedAgain`, which fails without the fix. The tester's script passed in one run.

**Cost.** Such a view is still built again once, and its reads wait for that. Its hot group then stays on one shard. A correction that floods a view during a move or a build over its join has the same effect. The recap has a new list.

| option | result |
|---|---|
| Slice a join's rows by another column than its key | Argued, not built. The stores are sorted by the key, so each step would scan them all |
| Split nothing over a join | Argued, not built. Most such splits do no harm |
| Weigh the largest key before the order | Argued, not built. It would save the rebuild, but the key may lie on another node than the one that orders, and grow during the move |
