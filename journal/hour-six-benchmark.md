# A benchmark for the sixth hour

Every headline figure came from a run's first two minutes, and the customer lives in the sixth hour: 32.4 billion payments, as many leaving as arriving.
`dunlin bench --scenario hour-six` is a model of that. [The manual](../docs/reference/benchmark.md#the-sixth-hour) has the method.

## What `8a6c6b5f` does

One virtual machine of 32 AMD EPYC cores, five nodes with heaps of 15 GB, the generator beside them. One run each.

```sh
bench/tollgate/make_queries.py --seed 61301 > q.sql
./dunlin bench --node-jars ../old/.build/*/ --scenario hour-six --queries q.sql --rate 150000 --nodes 5 --cores-per-node 6 --seed 61302
```

The plain run also had `--expect-faults`, and the benchmark of `110c2f26`, whose client was edited not to ask for the causes of changes (see below). The other had `--faults kill`, and `94aa0749`.

| minute | plain: p50, p99, max (ms) | CPU (µs) | five kills: p50, p99, max (ms) | CPU (µs) |
|---|---|---|---|---|
| 1 | 104, 485, 1,046 | 73.9 | 93, 388, 882 | 68.2 |
| 2 | 98, 216, 404 | 59.6 | 91, 186, 474 | 54.2 |
| 3 | 100, 251, 427 | 60.8 | 94, 174, 256 | 55.4 |
| 4 | 100, 275, 482 | 80.1 | 111, 554, 1,426 | |
| 5 | 100, 215, 446 | 88.1 | 116, 910, 1,275 | 97.6, with a node missing from the count |
| 6 | 106, 257, 378 | 93.0 | 109, 567, 1,114 | 93.0, likewise |
| 7 | 106, 256, 424 | 90.2 | 113, 1,014, 1,763 | |
| last three | 104, 247, 446 | **90.4, or 1.52 times the second** | 112, 851, 1,763 | |
| peak of disk for a kept payment | **831 B** | | **1,215 B** | |

Nothing was refused, and the answers were right: 177,000 rows of 66 views, 48 of them not empty. The check took 31 s in both, of which 8 to 10 s went into ending the retention.
The longest wait for an acknowledgment after a kill was 703 ms. The second kill came 56 s after the first, as the shards took that long to have three replicas.
CPU figures of minutes with a kill are not to be trusted: a node that is down at both ends of a minute is not seen.

**I expected kills to cost 5 s, as on 4 GB heaps. They cost 1.8 s.** Probably the heirs stay warm in 15 GB. So this rig cannot show the goal for failovers. Shrink the heaps until it does.

**A first run with kills does not count.** The machine's host was overloaded: its cores waited 4,744 s for the 2,708 s that they ran. The cluster was 30 s behind before any kill, and the run ended at a bug of the benchmark, described below.

## Choices

**Changes of cards undo each other.** The usual generator makes each changed card stolen with a chance of a half, for good. Seven minutes bring 42,000 changes to 50,000 cards, so by arithmetic over a quarter would end up stolen,
and as many would differ from their device's country. Alerts and rules on those would cost more with each minute, and the ratio of the last minutes to the second would blame expiry for it.
So every second change restores a card or device, and about 0.1% differ at any time. Their number and fan-out are the same. I did not run the other way. It would be harder on the engine.

**Corrections reach 160 of 180 s.** A write is refused whole if one row has passed the retention, and at this rate each has about 30 corrections. I first left 10 s.
But the gateway tries a write first if a row has under 15 s left, in real time. That would have been about half of all writes here, and is hardly any at the customer.

**A write that ages out is mended.** Earlier runs ended there, with no check. Dropping the aged rows would leave a doubt if part of the write had been saved, so they become deletes, and the write counts as refused.
The first version missed writes of which the client had given up a part, because it shared a key with such a write. That ended the overloaded run above. `AgedRowsTest` has it.

**One id stands for a stride.** Merchants 1 to 50 alone would leave every filter on ranges of ids empty or full. A fixed place in each stride would favour some remainders of `card_id % n`, so the place is scattered.

**The check knows expiry in one class,** `Kept`. Shards expire in their own time, so it turns the retention off and deletes the edge. That would also pass a cluster that expires nothing, so it first waits until no payment is a quarter of the retention overdue.
DuckDB loads only the last three minutes, which is fast enough to compare all but three of the views whole. A test deletes one payment behind the generator's back, and sees both `SELECT` and a subscriber fail.

**Another commit's nodes.** `--node-jars` changes only the class path and the JVM options. Starting the other checkout's launcher would have added its code cache and its own defaults. It needs a client that old nodes understand.
That broke within the hour, when subscriptions got a new field (`266efb99`, mended in `43813994`), and no test guards it.

## What the model hides

- Only the last position is checked. An answer that was wrong in a window that has since left shows only if a subscriber got a change that made no sense. Switches of replaced views are not compared.
- The top 20 merchants keep their share, so their windows are 1,200 times emptier than the customer's. Fleet cards have fewer payments than ordinary ones, so there is no storm.
- There are 70 merchants. Sums fold better, top-Ns have few rivals, and 18 of 66 checked views were empty.
- The engine's own times do not shrink. A checkpoint spans four of the shortest windows, and caches keep past windows for 120 times as many of them.
- A fault of 15 s is half an hour of the customer's time. A build that takes a minute sees a third of the table leave.
- 21 GB of files fit in the page cache, and 27 million payments in the heaps. The customer has three times the memory. I did not try smaller heaps, 20 times the cards or a limit on the page cache.
- The first minutes are lightly loaded, so an epoch's fixed cost is a large part of the 60 µs. The ratio would be higher at a higher rate.

## The unlike set

`make_unlike.py --seed 61303` gives 3,000 views that share no filter. On the same rig, `8a6c6b5f` held 3,000 events/s for 40 s with five query changes a second, with right answers and a p99 of 183 ms.
It took 13.6 cores, which is **220 events a CPU-second**. A create was live after 69 ms at p50 and 770 at most, and a replace after 124 and 1,259.

```sh
./dunlin bench --queries unlike.sql --scenario churn --change-every 200ms --kill-every 0 --rate 3000 --cards 100000 --history 0 --for 40s --nodes 5 --cores-per-node 6 --seed 61302
```

With `--seed 5`, on three nodes of one core and 3 GB at `110c2f26`, loading 20,000 payments suspended `joined_0525`: "more of its rows changed at once than fit in memory".
That view is a left join with `merchants` whose filter passes no payment. I saw it once, and did not look for the cause.
