# What unlike queries cost

## The problem

The bespoke set sustained 2,500 events/s for each core, at 257 µs an event, where the full set took 60. Its profile on five machines looked flat, with joins at 23%.

Counting explained it. An event matches about 14 views, so at 50,000 events/s on 20 shards an operator got about one row on a shard in an epoch. About 2,600 of the 4,500 operators
had to run in every epoch, because something took their changes, and each run cost some 11 µs before its first row. So the cost was operators times shards times epochs,
and it was the same again for sections on the links, batches in memtables and runs in checkpoints.

## Options

| option | verdict |
|---|---|
| Put each small operator on one shard. Argued, not built | It divides the fixed cost by the shards. But tables are empty when views are defined, so it needs a move, and a group's rows would be on two shards during one |
| Pool operators of one shape, with the view's number in the key. Argued, not built | One view's build, halt or drop would be that of all, and a read would scan the pool |
| **Fewer operators: a join of two aggregates on their keys is one aggregate** | 1,200 operators became 300, which need not run in every epoch. An event's five changed groups were 25 rows, and are five |
| **Bundle small sections of joins on the links** | It needs no plan, since a bundle's lane spells out its columns. A shared lane from the planner would also have saved a copy at each end, but every use of a join's inlet would have changed |
| **Spare a join the changes and reads that can find nothing** | Below |

`FlowBenchmark` in one thread, with 20 shards and 500 rows each in an epoch, side by side on a busy machine: 46.9 µs a payment before, and 16.7 with the first of those. It then built no join
that multiplies, which I noticed only afterwards, so neither figure has those joins' left rows.

## The arrangement that nobody read

I built the last two options for the 300 self-joins, whose [shared arrangement](joins-in-the-tree.md#sharing) had its tests and its page. Five machines then took 62 µs an event at 150,000/s, with 1,191 B of disk.
That was too much disk for what the plan should store, so I summed the checkpoints by kind of operator:

| stored for a payment, on 2 shards | rows | bytes |
|---|---|---|
| the self-joins' own right rows | 11.8 | 192 |
| all else | 9.4 | 96 |

None of them read an arrangement. The binder kept filters below such joins with [an empty union](filters-before-joins.md#options-for-the-filters), which the planner skipped. But a later pass pushed the
bucket's filter into that union, so the planner saw a second source, and gave up sharing. The tests had a band or a left filter, and never both. With the union gone, the set stores 122 B a payment in place of 288.

A profile could not show this, since the same methods run either way. The count did at once.

## Reads that can find nothing

A new left row wants later rows of its card, and nearly never has any. Yet it read all of that card's rows in its bucket, a block from each run.

| option | verdict |
|---|---|
| Skip runs that end before the row's time | Argued. A few revisions move rows ten minutes ahead, so every recent run reaches the future |
| Cache the arrangement | Argued. That is every payment of two hours |
| **Keep the latest time for each hash of a key** | 2 MB on a shard. After a restart it is no use until a paced scan is through, since a stored row could be any key's latest |

In the other direction, a payment passes the right filter of about 15 joins, and few of those have a left row of its card. Each join's cache is asked before the join is run.
One index of keys for all readers would save those 15 lookups. But after an hour at full rate most joins have a row of most cards, and the index would say yes to all.

## One arrangement in place of three

Bands of 2 to 90 minutes fall into three standard widths, and each width stored every payment. A join now reads the next wider arrangement if only that one exists, and compares the narrow
buckets as a condition. I did not allow two steps: a join of seconds on a busy key would then try 64 times the pairs because of somebody else's view, and could be suspended for it.

## Small batches in memtables

On five machines at 260,000 events/s the collector still took 16% of the CPU, and 23% under the full set with every view subscribed. A heap histogram had 470,000 batches in memtables
on 8 shards, most of a few rows, with some two dozen objects each. They live for seconds, so all were copied to the old generation and traced there.

Joining a store's batches every few epochs would not help, since whatever is alive at one young collection is promoted. So a small batch's cells are copied at once into two arrays that grow.
The next runs took 41 µs an event under both loads, where they had taken 47 and 52. They were on other machines, at higher rates and with other changes, so the share of this one is not known.

## What is left

The profile is flat again. A table is still not its own arrangement, which costs its rows' bytes once and nothing for an event. Joins are 3 to 4% of the full set's CPU on five machines, so I also left the
merchants' second copy of the payments, without which a merchant's revision would scan the table, and the payment's second trip to its card's threshold.
