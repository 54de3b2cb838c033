# The shared plan

## The problem

A Tollgate event matches about 260 of the 3,000 queries, and the goal leaves 40 µs of a core for all that an event
needs. A shard sees a few hundred rows an epoch. So anything done once for each query in each epoch is already too
slow, and each route or lane costs something on every link.

## How it was measured

A throwaway driver ran the 3,000 queries and the core three on the tests' fake cluster, in one thread, with Tollgate's
distributions, 2% replaces and 403 watched views. It counted only time inside `ShardFlow.advance`: no log, tables,
trees, encoding or sockets. It had 200,000 to 500,000 cards and 1 to 2 million payments in most runs, all in one minute of
event time, and it kept 3 versions where a node keeps some seconds' worth. So a real node will do worse. The machine
(AMD EPYC, 32 cores) was busy with other work, and equal runs differed by a quarter. The counts are exact.

## What was built

1. **A normal form.** Any plan is a union of *arms*: one operator, a set of conditions and a projection. Views over
   views are inlined. Operators are hash-consed on their arms. Filters and projections are lifted above inner joins.
   The 3,003 views become 3 joins, 1,788 aggregates, 57 ranks and 295 bags, in 9 stages.
2. **One index for all the readers of an operator.** Each distinct condition gives a bit set of rows: equalities by
   hash, bounds by one binary search and a suffix OR. A filter with an equality is visited only if a row meets it.
   Matching and projecting for 1,700 readers of payments, and all the others, is 10 to 13% of the profile.
3. **Families on the wire, one state for each operator at the root.** Rows start with their operator's number.
4. **Plans in persistent tries.** A version shares all that did not change, and a shard finds the change by comparing
   references. Adding a view and taking the plan costs 0.15 to 0.26 ms, and a shard's switch 0.05 to 0.1 ms. The
   payments index is built again, by the first shard that has rows for it, in 2 to 6 ms.

## Steps, with their numbers

500 rows for each shard and epoch.

| version | sections a shard sends each epoch | rows sent for each event | µs for each event |
|---|---|---|---|
| a family for each exact shape, and a covering one past 12 | 119 | 34 | 20 to 28 (20 shards) |
| counts in blocks of four, later counts fill idle slots, rare shapes merged | 49 | 26 | 18 to 22 (20 shards, busier machine) |
| the same, run beside the next | 49 | 26 | 21 to 25 (8 shards) |
| input waits while nobody takes the changes | 49 | 26 | 17 to 21 (8 shards), and 14 on a quieter machine |

The last version takes 25 to 28 µs with 100 rows an epoch, and 10 to 12 µs with 2,000. The core three alone take 1.5 µs
with 2,000. An empty epoch took 2.4 µs a shard before the last step.

**Filling an idle slot** needs no new operator code. The planner replaces the feed, and a shard sends the source's
snapshot through the new feed and, negated, through the old one. All that is left is the new count. A slot stays in use
until its operator goes, even if its view is dropped.

**Waiting input.** The first version had some 4 ms of fixed cost in a shard's epoch: 52 µs an event at 100 rows, and
16 at 2,000. I expected waiting to remove most of the aggregates' share of the profile. It went only from 56% to 40%,
because much of it is cache misses on the groups themselves, and gathering cold input costs 9 to 15%. It stays for its
fifth. Its price is that a shard holds about 26 partial rows for each event for as long as a version may be read, in
place of the changes that it held before.

## Second round

With failover and checkpoints in, a cluster made about 12,000 events per CPU-second under 3,000 queries. I expected to need the
design's routes by grouping key. The profiles said otherwise: no part was over a tenth, and at 400,000 events/s the workers were
idle for two thirds of the time while results came a second late. The limits were waiting, and one wrong count.

`FlowBenchmark VIEWS COUNT SHARDS ROWS PAYMENTS`, in the tests of `cli`, runs the plan in one thread, with checkpoints encoded and
2 million cards. Its times vary by half with the machine's other work, so only runs made side by side are compared. Its counts are exact.

### What gained

| change | how I knew | effect |
|---|---|---|
| More rows for each shard and epoch | Three runs within two minutes | 46 µs a payment at 100 rows, 32 at 250, and about 25 at 1,000. So events per CPU-second rise with the rate, and a figure from a half-idle cluster understates what it can take |
| Waiting rows stay packed in their sections, and groups below every `HAVING` bound get no result | The profile | Not measured apart |
| Waiting input is applied in the worker's pauses, and a leaderboard's in slices | It went first, and the shard with the largest leaderboard had four times the least share of it. Every epoch waited for that shard | With the next row: 500,000 events/s for 40 s in place of 400,000 for 60 s, at about the same p99 |
| Recent changes are counted as they are held | Each delivered row was counted unpacked for over 5 s: by my estimate 2.7 kB an event, and past the limit that holds up writes | The first run with it alone still fell behind in its warm-up. The next, on a later commit, did not |
| Folding by column, once for a checkpoint, and reading ahead in small sorted sets | Folding was a tenth. Reading ahead began at 100,000 rows, as if a set were alone in the cache | Folding fell from 13% of the plan to 9% |
| No marks on columns without NULLs | [By accident](kernels-or-generated-code.md) | Checkpoints of operators: 266 bytes an event to 202 |
| Numbers packed by bits and by their common step | A window's start took 5 of a partial's 15 or so bytes, and the VMs spent a fifth of their CPU in the kernel, on links and disks | 202 bytes to 156. Encoding costs about twice as much, which adds 1% to the plan |

### On a cluster

Five AMD EPYC virtual machines and a client, with TLS, at full scale. All runs had `--epoch-millis 50 --shards-per-node 4`, and right answers.
The code was `77b0207` with the packing of `30b9949`. A *small* machine has 4 cores and 16 GiB, and its network's tunnel uses those cores. On a *large* one, of 8 cores and 32 GiB,
the node was pinned to 4 cores, with `-Xms20g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`, and the tunnel was not. Each row is one run of 120 s.

| queries | machines | seed | events/s | for each core | revision p50, p99 (ms) | events per CPU-second | verdict |
|---|---|---|---|---|---|---|---|
| 300 | large | 14 | 1,000,000 | 50,000 | 148, 465 | 70,476 | sustained |
| 3,000 | large | 15 | 400,000 | 20,000 | 124, 277 | 30,182 | sustained |
| 3,000 | large | 13 | 500,000 | 25,000 | 245, 882 | 33,919 | not sustained: the lag grew by 202 ms, and may grow by 200 |
| 3,000 of `make_queries.py --seed 7` | small, with huge pages | 12 | 300,000 | 15,000 | 116, 839 | 30,344 | sustained |
| 3,000 | small | 11 | 400,000 | 20,000 | 249, 1,474 | 34,044 | not sustained: 1.7% were refused when state began to spill |

So the goal for 300 queries is met, and that for 3,000 is not. At 25,000 a core the busiest node used nine tenths of its cores, and the waits grew as the run went on.
They also grew in both runs on small machines, before any spilling. I did not find out why.

During the run of seed 12, `count(*)` of 50 views with no subscriber took 120 ms at the median, and 632 ms at most, with the wait for a fresh version.

On another schema, with 3,000 views of which hardly two share a filter, it made 29,532 events per CPU-second. That was one run of three nodes and their client on one large machine, at `d6681db`
or just before, and the checked answers were right:

```sh
bench/trips/make_trip_queries.py > trips.sql
./dunlin operators filtered --beside trips.sql --rate 60000 --keys 100000 --warm-up 30s --nodes 3 --cores-per-node 2 \
  --shards-per-node 2 --epoch-millis 100 --memory-per-node 7g
```

### What did not gain

The first two were tried by rewriting the queries into the plan that the rule would give. All three runs were side by side.

| plan | µs for each payment | rows sent | bytes of state |
|---|---|---|---|
| as it is | 24.7 | 23.6 | 391 |
| **one state for a filter on the key:** the 810 portfolios filter three unfiltered aggregates | 26.5 | 25.1 | 392 |
| **window slices:** velocity rules add up one-minute groups | 30.9 | 24.1 | 468 |

Shared groups would hold every merchant, and portfolios watch few. Slices pay only if a slice has many rows, and a card's minute has one.
Sliding windows do [use slices](time-as-plan-rewrites.md). [Generated code](kernels-or-generated-code.md) lost too, and huge pages gained 2% in one thread.

### Argued, not built

- **Routes by grouping key: sending a cold key's row once, and matching at the root.** It would cut 24 rows an event to perhaps 8. Folding,
  encoding, the hub and checkpoints are about a quarter of a node, so it could gain a sixth, less a second matching. But all groups of a merchant would have to live on one shard,
  where now a hot key's groups spread by their operator and window. Checkpoints of raw rows would never fold, either. It remains the largest gain on the links, above all with two hops. It was [built later](rows-or-partials.md).
- **Recomputing a card's groups from an index of its payments.** It would save the largest part of the state after the joins. But a read of a rule would scan all payments,
  and at the target rate a card has 15 payments in ten minutes, so each event would read 15 rows in place of about five groups.
- **One state for a whole family.** It has less fixed cost, but a scan of one small view would read the whole family, and
  dropping a view would have to search it.
- **Sorting only the top of a `max` or a leaderboard.** Sorted sets are 11% of a node, nearly all for values that never show. It is the best next step.
- **Giving a kept view's changes from its source's stage.** It would save such views one exchange. But builds and switches go by the stage that holds the rows.

## Known weak points

- The planner is told no primary keys or sizes. It guesses that a join is many to many only if it has no key or joins a
  source to itself. [Hot roots](hot-roots.md) later copied small sides.
- State grows by about 390 bytes an event, since no window ever closes. At 25,000 events/s a core, a machine with 4 GiB a core begins to spill within two minutes.
- A build was one step of its stage, and did not yield. [Paced builds](paced-builds.md) replaced that.
- Inlining can double expressions or arms at each level of views. Past 200 nodes in a column or 64 arms, the rows are
  stored and read from there.
