# Not storing the groups below a bound

## The problem

The full set has 600 rules by card or device, such as `HAVING count(*) >= 20`. They are 139 aggregates. An event touches about six of their groups, and nearly
none of those ever shows. Without the rules by card alone, the plan took 18.3 µs in place of 22.0, and 100 bytes less state for an event.

## Options

| option | why not |
|---|---|
| Keep no groups, and compute a view from the shared rows when it is read | A read of a rule that takes one payment in a thousand would scan all payments |
| A sketch of upper bounds, with the rows only in the tree | With 15 payments for a card in ten minutes, many groups really reach their bounds. Each would cost a lookup in several runs |
| Hold rows back at the root, and let hot keys come as partials | A row that came as itself and left as a partial would stay in the store for ever. A new view could not be built from half of the rows |
| Decide when a view is defined | The planner cannot tell cards from merchants, since tables are empty then. Rules by merchant have bounds too, and their hot keys must fold |

These were argued, not built.

## What was built

A threshold is an ordinary operator, and what it gives is a function of its stored rows: the rows of each group that may reach its bound, and all rows of a cell
with over 64. So it records no promotions, a delete is checked like an insert, and a replay, a split or a build needs nothing new. The aggregates behind it are unchanged.

It runs in its members' stage, just before them, since they are placed by the same key. A stage of its own would have added a hop to every aggregate over the table.

Shards see whether keys repeat, and a logged order moves the aggregates. Rows can go over one at a time only while the threshold passes all on, so a large table needs two scans.

| side by side, on 8 shards of 1,000 rows, shortly before `1ab39789` | µs for a payment | garbage | stored | caches |
|---|---|---|---|---|
| without thresholds | 26.7 | 34.5 kB | 147 B | 483 B |
| with them | 22.3 | 27.8 kB | 117 B | 277 B |

That had 1.4 payments for a card. The gain shrinks as cells fill, and I did not measure both sides at 15 for a card.

## What went wrong

- **Dropping a threshold too soon.** It takes its last rows back from its members in the epoch in which they leave. Two orders in one epoch removed it first, and doubled the
  counts. The random test found that. The removal is now an order of its own, which only a survey of a finished epoch gives.
- **Full cells.** A cell's rows are a chain, and with 23 in it, looking at them took 17% of the plan. Walking 64 chains side by side, and finding a group without
  branches, brought that to 7%.
- **Moving late.** At first the order waited for 16,384 keys. A paced scan then fell behind the load of the history, and went on for over a minute of the steady run. On five
  machines near their limit, results were up to 14 s late meanwhile. Now 2,048 keys are enough, and a small table moves in one epoch. Under a bulk load the order still comes about ten epochs after the first rows, so a limit of 65,536 rows on a shard
  missed it on a local cluster. The limit is now twice that, which I did not run again.
- **Cold caches.** After a restart every new cell cost a lookup, which was a tenth of a node's CPU. The busy window is now scanned back in, 16 rows for each that comes. That was not measured on a cluster.

## When cells fill

Both of these hid from every benchmark that was shorter than a minute, or slower than 300,000 events/s.

**A bound on distinct values went by rows.** A group has no more values than rows, so that was safe. But a card nearly always comes with one device. Once it had three payments in
the hour, its group passed `count(DISTINCT device_id) >= 3`. At 400,000 events/s that is most cards within two minutes. The threshold then released most of its rows, and its aggregates moved out by two scans in the
middle of the run. On five machines the scans and their wake took about a fifth of all CPU, and the rate was not sustained. That may also be what we had put down to moving late, though we did not go back to show it.
The bound now goes by the values, and those machines held that rate for 120 s.

**Nearly every payment walked its cell.** The lowest bound of any rule is 8 rows, and a cell's total over all filters passes that early.

| option | verdict |
|---|---|
| keep only totals, and read the rows when a bound may be reached | Argued. A twentieth of all payments really do reach a bound at this density, and a read costs as much as a hundred walks |
| each cell's rows end to end, in place of a chain | Argued. It saves the cache misses, which were under a third of the walk's cost |
| **a 16-bit counter for each of eight classes of filters, and each sort of total** | Built. A cell grows from 48 to 64 bytes. Filters are spread over the classes by how many rows they have taken so far |

`FlowBenchmark` had only the 600 rules, on 4 shards with 300,000 cards, so that a card went from 7 to 20 payments while it measured. Old and new ran side by side, once, on a busy machine.

| for each payment | µs | rows sent | garbage | stored |
|---|---|---|---|---|
| before `679b158b` | 7.8 | 3.7 | 3.9 kB | 38 B |
| with both changes | 4.2 | 3.1 | 2.2 kB | 28 B |

A window's cache was also dropped at 256 MB, to bound the pause in which it grows. Only its index is ever copied, so only that has the limit now. By our arithmetic a ten-minute window would have hit it at 330,000 events/s on 20 shards.

**Starting to count missed the processor's cache at every row.** At 720,000 events/s the thresholds took 2.3 of an event's 27 µs, and 0.8 more on standbys. A busy cell had two objects for its counters, and filled them by a walk of its chain.
Since `5f5337203` the counters are ranges of a few large pages, and the cells that begin to count in a step are walked side by side.
With only the 600 rules, `FlowBenchmark` went from 2.0 to 1.8 µs, and the caches from 46 to 50 bytes for a payment. With the full set it gained 1% at most. Both were side by side on a busy machine.

## Known weak points

- A threshold does not share the rows of the join on the same key, which has other columns and another order.
- A view that comes later gets no place behind an existing threshold, unless it shares an aggregate there.
- A card with 90 payments an hour passes 64 rows in an hourly cell. So under the customer's steady load the rules on distinct partners still leave their threshold, once, in the first hour. Holding those rows would take more memory than their groups do.
- Cells of nearly 64 rows, and the way out that follows, cost more than either side. A cluster with too little spare CPU [falls behind there](bugs/falls-behind-after-five-kills.md).
- A key that turns hot does not fold until its aggregates have come out.
