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

## Known weak points

- A threshold does not share the rows of the join on the same key, which has other columns and another order.
- A view that comes later gets no place behind an existing threshold, unless it shares an aggregate there.
- A key that turns hot does not fold until its aggregates have come out.
