# Loading thousands of views from a file

## The problem

`dunlin sql -f` of the 3,000 queries took 33 to 112 s on a shared machine, against a goal of 30 s. The benchmark creates the same
views in 6 to 12 s, over several connections. We first blamed the load on that machine, and then work that grows with the catalog.
Both were wrong. On five idle machines it took 55 s (commit 488b580), and in a local run the last 500 views took no longer than the second 500.

The cause is waiting. A view is logged in one epoch and reported once the next has finished everywhere. `SHOW last_version` went up
by two for each. Each epoch waits for syncs on three nodes and a word from every shard, and one session did nothing meanwhile.

## Options

| option | why not, or why |
|---|---|
| Copy less of the catalog for each definition. Not built | It was a third of the hub's samples, but the hub was mostly idle |
| Answer once the view is logged. Argued, not built | `CREATE` promises a live view, and a runaway is found only in the next epoch |
| Several connections in the shell. Argued, not built | A mistake in one statement would not stop those after it, and `SET` would reach only one session |
| The node starts the next views of a text while it waits. **Chosen** | They are bound in order, so a mistake still stops the rest, and a view over an earlier one simply does not bind until its turn |

The price is that a build which fails cannot stop a later view that is live already. The client is told which those are.
The present figure is in [builds](../docs/performance.md).
