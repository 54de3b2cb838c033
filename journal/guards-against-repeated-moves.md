# Guards against repeated moves

## The problem

When hand-overs came to follow [a spare's lead](slow-machines.md#which-nodes-are-marked-slow), three guards of the older rule went, and their tests with them. On 800 nodes about 110 owners then asked to move while the views were made, and there was a roster every 5 s.
That is the least gap between routine rosters there, so they never stopped.

## The guards

| guard | the older rule | now |
|---|---|---|
| no request while rosters follow each other | 20 s after any roster | 8 s after any roster |
| none while many views are planned | more than five new relations in a second | the same |
| a mark lasts longer at each repeat | 5, 20 and 60 minutes | 10 s, and then the same |

Each had been dropped for a reason, which had to be met in another way.

- **An owner that lags stops all checkpoints, and after 22 s all writes.** So one whose spare is 4 s ahead does not wait for the rosters to end. The roster that gives its shard away also no longer waits for the routine gap.
- **Long marks used up the budget** of one member in 16. Now one owner at a time comes before the marks of nodes that own nothing. `ReturnsTest` moves 52 shards of 800 nodes so, with 50 marks.

A first mark stays short, since only three of 145 real nodes asked twice, and a marked node runs no spare.

On [the next 800 real nodes](stalls-among-800-nodes.md#the-next-run) nobody asked while the views were made. But rosters were nearly as many as before, since spares now depose a slow owner sooner.

## What was not shown

`StarvationTest` fails without the bound on takeovers while many shards have them. **Simulations hardly show it.** On 48 crowded nodes with all links stalling every 1.2 s, one owner asked in 18 s without it, and none with it. On 32 with a stall every 2 s, nobody asked, with or without it. With half of the machines' links stalling every 0.7 s, one owner asked in both.
