# One row for each key

## The problem

Under the full set a payment was sent 14 times, and stored 13 times besides its table. Each stored row is sorted, copied, merged on three nodes, and later taken back. The aim was three rows: one each for the merchant, the card and the device.

**That aim is missed.** Stored bytes fell by 18%, and rules no longer get dearer as their windows fill. But rows fell by under 5%, and no gain in CPU time has been shown for the whole set.

## How it was measured

The plan ran alone in one thread, as in `FlowBenchmark`, but with the generator's own revisions and changes of cards. It had the queries of seed 771 on 8 shards, with 1.5 million cards, 600,000 payments of history, and 500 epochs of
8,000 events, of which the second half counts. Counts are exact. `FlowBenchmark` now prints such a list. It does not fold across a node's shards, and bytes are those of checkpoints, before merges.

Times are from single runs on a machine at a load of 100 to 200, where one build took from 11.6 to 13.2 µs. No run was made on a quiet machine.

| for each event | rows sent | stored | bytes | rows sent at `1719c0a0` | stored | bytes |
|---|---|---|---|---|---|---|
| values of `min` and `max` | 3.61 | 3.40 | 13.3 | the same | | |
| their sums | 2.04 | 1.14 | 7.0 | the same | | |
| other aggregates of payments, shuffled or as partials | 1.86 | 3.45 | 19.4 | the same | | |
| the join with cards | 1.01 | 1.04 | 21.9 | the same | | |
| the join with merchants | 1.01 | 1.04 | 17.1 | 0.77 | 0.46 | **3.0** |
| the join with devices | 0.76 | 0.77 | 6.4 | 0.74 | 0.74 | **4.1** |
| three prefilters | 1.35 | 1.39 | 16.4 | 1.34 | 1.37 | **12.1** |
| aggregates of joins | 1.29 | 0.24 | 1.5 | 1.19 | 0.24 | 1.5 |
| leaderboards' ranks | 1.12 | 0.83 | 6.9 | the same | | |
| **all** | 14.08 | 13.37 | 110.8 | 13.70 | 12.74 | **90.4** |

Side by side, those two took 13.2 and 13.7 µs. Each kind of view by itself took this long before, with 1,500 rows a shard and fewer cards:

| views | µs | views | µs |
|---|---|---|---|
| all with `min` or `max` | 2.75 | leaderboards | 1.45 |
| one-offs | 2.70 | cards and devices | 1.15 |
| segments | 2.01 | velocity | 0.91 |
| ratios | 1.51 | issuers, portfolios, categories | 0.84, 0.73, 0.67 |

**My wrong guess** was that most rows are copies of the payment. Only about 4 of the 13 are. The others are groups and values, of four to nine cells each, and no arrangement replaces those without making a read or a correction scan a key's rows.

## A join that keeps only totals

| option | verdict |
|---|---|
| a join with a copied side stores nothing, and reads the table | Argued. The table has no index by merchant, so each change of a merchant would scan all payments of every shard |
| plan an aggregate below the join | Argued. Each changed group would reach the join as two rows, and be stored twice. Views with other windows would not share it |
| **the join's own store folds** | Built. An input already carried only the columns that are read. Now it also carries them in no more detail than is read |

Times are rounded to the greatest common part of the readers' windows. That is a plain projection. Columns that are only summed become sums, which hops and merges add up as they do partials.
The join itself is unchanged: a folded row of n payments is shown to it as one row with the sum, and n - 1 rows with zero. A corrected merchant now costs its minutes and currencies, however many payments it has.

Those *stand-ins* depend on how rows were folded, so they cancel only for a reader that adds them up. That made three traps:

- A new view that needs single amounts must get no row until the side has been sent again. So its scan is held back, and the edges that it replaces retire in step with it.
- A scan reads the version before its epoch, so it must wait one epoch more. I first took a call for the plan to be the end of an epoch. The random test asks for the plan at any time, and gave a wrong answer at once.
- A join with no key scans by the hash of all columns, which put a group's two stand-ins on different arcs. A split by value over such a join then kept a deleted `max`. I found that by reading, after `1719c0a0`, and a test showed it. Such joins are not pre-aggregated.

| what it costs | |
|---|---|
| links | The merchants' join was spread, so its rows crossed no link. Now 0.77 folded rows do, before a node folds them further |
| a view that needs more detail | One more scan of the table, as for one more column. Over small tables it is live some epochs later than before |
| caches | A side that has had sums is never cached |

The core set is unchanged, since its join shows single payments.

### Under a retention

A rounded row leaves with the start of its window, which may be before the horizon reaches the payment. An aggregate whose windows leave whole cannot tell. For any other reader the join keeps exact times.
So plans now depend on retentions, and save them. The other way was a retraction for each expired payment, which is the cost that horizons are there to remove.

| when | what happens |
|---|---|
| a retention is set under a view with long windows | That view is built again, which makes the join exact |
| the retention is removed | All views of a rounded join are built again |
| a retention grows | The horizon stops, and windows that were long do not leave whole yet. A new view with such windows lacked rows at `8b455840`. So readers are judged by the shortest retention that the table has had |

The test for this also found [a bug in the expiry of a join's right side](bugs/expired-right-rows-meet-left-changes.md).

## Rules whose windows fill

A row that might bring a group to its bound walked its cell, once for each rule. So a window's cost grew with the square of its rows, and at 64 rows the rules left in two scans. [A cluster fell behind there.](bugs/falls-behind-after-five-kills.md)

| option | verdict |
|---|---|
| one walk for all of a row's rules | Argued. At most three times less, and still growing |
| a sketch of 64 counters in each cell | Argued. At 60 rows its noise is a third of a bound, so nearly half of the rows would still walk |
| **a counter for each group of a busy cell** | Built. It is a cache, made when the cell's tallies first reach a bound. A group is walked when it may cross its bound, or loses a row after that |

The 420 velocity rules alone, on 4 shards, over the second half of ten minutes. Each figure is one run with rounded times, and only the first pair ran side by side.

| payments for a card in the ten minutes | walks | counters |
|---|---|---|
| 15, as at the customer | 1.67 µs, 103 MB | 1.38 µs, 117 MB |
| 100 | 10.4 µs, with the way out | **4.0 µs**, and the rules stay |

Counters alone were not enough: the rules still left. Groups reach their bounds together, and each then releases all its rows, which looked like a prefilter that spares nothing. Now only the rows of large cells speak for leaving.
So rules whose bounds nearly every small group reaches stay behind their prefilter, and pay for its stored row.

## `min` and `max`

145 of these views group by merchant. They send 3.6 rows, and store 1.9 values in 9.3 B.

| option | measured | verdict |
|---|---|---|
| one store of rows by merchant, in place of their values | A view that keeps those rows, with the columns that the filters and keys read, stored 0.84 rows in **9.4 B** | No bytes saved, and no fewer cells. A value is a narrow row |
| find a lost extreme again from that store | Not built | A delete hits the extreme once in a group's rows, and then reads all rows of the key's window. For the first merchant's hour that is 500 million rows in one epoch |
| place them by merchant, so that they join its shuffle (`6c5c7a22`, on the branch `try/extremes-by-key`) | **10.5 rows sent in place of 13.7**, and 83 cells for 102. The plan took 15.2 µs against 13.1, in one pair of runs. The exchange was not timed | Left out. All values of a hot merchant meet on one shard: [three times the busiest root](rows-or-partials.md#two-hops) at 784 shards. It needs a way back to scattered groups |

## On real nodes

Four nodes of one core and 2 GB shared four cores with the generator and with other tests. Each row is one run at 8,000 events/s, and all answers were right. The commits differ in other changes too, so this shows only that nothing broke.
Half of the revisions are of the history, but those were not timed apart.

| run | commit | revisions: p50, p99 | one card's storm: p50, max | the great storm |
|---|---|---|---|---|
| `storm` | `8a6c6b5f` | 131, 483 ms | 159, 728 ms | 535 ms |
| `storm` | `9ab2e7d5` | 115, 271 ms | 186, 379 ms | 303 ms |
| two kills | `9ab2e7d5` | 219, 1,123 ms | | |

After a kill an acknowledgment took 713 ms at most, and after a return 2,172 ms. In the storms, the older commit took 3,326 events a CPU-second, and the newer 3,140.
A small `hour-six` at `09988f91` was right too: 1,000 views on three nodes, 6,000 events/s, a retention of 36 s and a query change every 5 s.

```sh
./dunlin bench --queries q.sql --nodes 4 --cores-per-node 1 --memory-per-node 2g --cards 200000 --history 500000 --rate 8000 --ramp 10s --warm-up 10s \
  --scenario storm --for 65s --seed 7712    # or: --scenario faults --faults kill --repeats 2 --seed 7711
```

## Not built

- **The cards' prefilter reading the cards' join.** It would save one sent row, and one stored row of 9.5 B. The two are in different stages, so that a storm in the join delays no aggregate.
  The join's rows would have to be stored when they are delivered, and the join could be neither spread nor dropped while the prefilter reads it.
- **Followed groups written once for each checkpoint.** Adding their partials in every epoch takes 3% of the plan, and sorting them a part of another 7%.
- **A leaderboard as one operator,** with its groups on the shard of their window. It would save up to 1.1 sent and 0.8 stored rows, and could wait like any view that nobody follows.
- **The table as the log's own blocks.**
