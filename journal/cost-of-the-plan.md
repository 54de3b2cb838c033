# What the plan costs on a shard

## The problem

Filters, aggregates, prefilters and joins took about a third of an event's CPU time, and three times what a one-thread prototype of the same views takes.
The aims were half of that time, 7 rows sent and stored for a payment in place of 13, and a quarter of an epoch's fixed cost.

**All three are missed.** The plan takes 5 to 9% less under the full set, and sends and stores as many rows as before.

## How it was measured

`FlowBenchmark` ran on a machine at a load of 10 to 140, where one build's time varies by a third. Two builds on different cores differed by up to 12% for the same code, and a profiler costs some more.
**Pinning both main threads to one core** made equal builds agree within 1%. Runs of under 10 s of CPU mostly time the compiler's warm-up. No run was made on a quiet machine, and no gain was shown on real nodes.

These pairs were pinned. They have new seeds (60417 to 60419), and 4 shards, or 3 for the unlike set. The later commit has other changes too, such as codes for texts, and its benchmark also encodes and decodes the input, for about 1.5%.

| µs for a payment | `e2ef1702` | `8457c1dd` | garbage, kB |
|---|---|---|---|
| full set, 1,250 rows in an epoch | 11.0 | 10.4 | 11.7, 10.5 |
| 312 rows, and 40 epochs a second | 16.7 | 15.4 | 14.5, 12.9 |
| all views followed | 17.8 | 16.7 | 16.1, 15.2 |
| bespoke set | 20.4 | 20.2 | 17.5, 15.7 |
| unlike set, 500 rows | 111.7 | 95.7 | 97, 83 |

At `7ac67554` the first two gave 11.0 against 10.4, and 13.8 against 12.6. On three real nodes the unlike set took 7,000 events/s at 2,172 a CPU-second, with right answers. Its goal is 5,000.

## Each change by itself

The gains below add up to more than the table shows, so the pairs that were not pinned probably flatter.

| change | effect |
|---|---|
| Match a row with 64 filters at once (`34eb4f24`). A value is sorted into a class, and each class has a word of the filters that it passes | Matching was 12.5% of a profile, and then 7 to 10% |
| Number a batch's keys once, and find a group with no hash or branch (`4ba7f8da`) | 2%, pinned. With the first and the codes for texts, 6 to 7% |
| Followed sums write behind (`541c836f`) | 5 to 6%, not pinned |
| Read the objects of 32 operators ahead, and follow fewer pointers (`0168e590`) | 3% at 250 rows, and 6% with all views followed, pinned |
| Larger chunks, and fewer copies and folds (`f30d2f64`) | 4% at 4,000 rows, pinned |
| Guard against errors only where they can come (`1a5ac4b8`) | 14% of the unlike set, not pinned |
| A join's small batches go together, and hot keys are sampled less often (`b37a656c`) | Nothing in the benchmark, which changes no card and samples no key. Not timed on nodes |
| Compare a `KeyTable`'s candidates a column at a time | Nothing, and taken out again |
| The JVM's default limits on inlining, in place of a node's | 3%, pinned. Not taken, since its cost in compiling was not measured |

**My wrong guess** was that the loops for each filter and each selection held most of the waste. Before and after, no function has over 6% of the time. A match costs about 10 ns in each of a dozen steps,
and an operator that gets a few rows costs about 16 µs, which looks like misses in the processor's cache. The prototype has no versions, checkpoints or stored values, and packs a row into four words.

## Writing behind

A followed aggregate added a small batch to its store in every epoch, and each checkpoint sorted and folded up to a hundred of those.

| option | verdict |
|---|---|
| Keep each cached group's unstored change, and write those at the cut | Argued. A version between two cuts would need a second record |
| One buffer of small batches for all stores | Argued. It saves the misses, but not the sorting |
| **Let the stage's deferred input store them** | Built. The rows are kept for reads anyway. They are matched twice, the second time in large batches |

The stores then lack recent rows, which is safe only while the cache has all their keys. So an eviction, a read, a halt or an error in the input *withdraws* the operator, which stores its rows under their own epochs.
`min` and `max` read their values again too often for that, and store at once.

Each withdrawal takes a pass over the stretch. A profile under a retention showed that every expiry of a window withdrew all its followed aggregates in one turn, and an eviction would too.
Since `8457c1dd` an expiry does so only if an unstored row may expire, and after 16 withdrawals the rest go in one pass. That was not timed.

## Errors that cannot come

`WHERE (a + b) % 7 = 1` may overflow, and a view's key may have been proved from an equality. So each such view got a top-1 by its key, which also kept its aggregate from waiting.
Now a key that follows from a `GROUP BY` or a table alone needs none. Every column of a view also counted as able to fail, which made a left join of two views a full join with another top-1.
A definition now looks into up to 16 views beneath it. The unlike set lost about 780 top-1 operators, of which 275 became plain stores of rows.

## The rows

In profiles of three real nodes, a stored row costs about 1.5% of a node, and a sent one 0.6%. Sums fold far better at a high rate: on 20 shards at 600,000 payments/s, a payment stores **8.9** rows in 67 B, and still sends 12.7.

| option | would save | verdict |
|---|---|---|
| Place `min`, `max` and keys such as `(merchant, country)` by the identifier alone (`17e13d17`, on the branch `try/all-groups-by-identifier`) | Measured: **8.7 rows sent for 12.6**, 3% of the plan and 9% of its garbage | Left out. A hot key's values meet on one shard, so large clusters would need a way back. Not timed on nodes |
| Send no sums where they follow from the values | About 1.7 sent | Argued. The root would fold what the leaf does now, for 1% of a node |
| Store only a large group's best values | Most values | Argued. Deletes can use them up, and what is stored must follow from the input alone |
| Bundle the 22 lanes of values into 4 | A fifth of the columns that a hop encodes | Argued. About 1% on 120 nodes, and a loss on 5 |
| One cache for all followed aggregates of a family | Up to 15% of the plan at 250 rows | Argued. It needs a second form of eviction and warming, for 2% of a node |

Under Nexmark's q4, q5 and q7 on three small nodes, the plan's passes took a tenth of the time outside the compiler. So no work on operators can close that gap.
