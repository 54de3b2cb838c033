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

## Argued, not built

- **One state for a whole family.** It has less fixed cost, but a scan of one small view would read the whole family, and
  dropping a view would have to search it.
- **Lifting a filter on the grouping key above the aggregate.** By the workload's distributions, the 810 portfolio
  queries make about 3 updates an event as they are, and 2.7 as three unfiltered states that hold every merchant.
- **Sending rows once and matching at the root.** It would send 3 to 6 rows an event in place of 26, but the busiest
  merchant's rows would all meet on one shard. It needs a choice for each key, and is the largest gain left on the links.

## Known weak points

- The planner is told no primary keys or sizes. It guesses that a join is many to many only if it has no key or joins a
  source to itself. [Hot roots](hot-roots.md) later copied small sides.
- A build was one step of its stage, and did not yield. [Paced builds](paced-builds.md) replaced that.
- Inlining can double expressions or arms at each level of views. Past 200 nodes in a column or 64 arms, the rows are
  stored and read from there.
