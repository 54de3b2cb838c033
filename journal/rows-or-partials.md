# Rows to the root, or partials folded on the way

## The problem

Under the full set an event became 23.6 partial rows, each of which was folded, split, encoded, kept for resending and stored. The profile was flat because
of that. [The shared plan](shared-plan.md) had argued against sending a row once for each key, since a hot key's groups would then share a shard.

## How it was measured

`FlowBenchmark` runs the plan in one thread. Its counts are exact. Its times vary by half with the machine's other work, so only runs made in the same minutes are compared.

For two hops, a throwaway variant ran the first route of 784 shards in a grid of 28 by 28, with 192 rows for each shard and epoch. That is 1.5 million events/s
in epochs of 100 ms. Each relay folded what it got from 28 shards. Bytes are those of the rows' encoding, without frames. It counted epochs 21 to 30, with no thresholds.
No cluster of that size was run.

## What was built

A new aggregate is placed by its key without its windows. That is the planner's only decision, and the only thing saved. Whether a row or its partials
travel is each shard's choice for each batch, because the root gets the same sums from both. So no order is logged, nothing moves, and a key folds from the first batch in which it is hot.

I first meant to make the exchange an operator, with aggregates that read it locally. Builds, halts, splits by value and extensions would all have needed a second form.
As a mere transport it needed none of that. Its price is that a replay may send other bytes than the first run. `RecoveryTest` now expands shuffled rows before it compares.

On 12 shards of 1,000 rows, at `e86d1e4e`, a payment went from 23.6 rows to 10.2, and from 19.4 µs to 14.7.

At `fb6c14e5`, with all the other changes to operators and storage, it took 12.0 µs against 17.2 at `eec0a784`, side by side. Garbage was 16.3 kB against 22.9, far from the aim of 3.
About half of it came from sorting, encoding and merging stored rows, which the older plan did not do.

## Two hops

| for each event | rows, first hop | second | bytes, first hop | second | rows for the busiest root in an epoch |
|---|---|---|---|---|---|
| partials, placed by operator and whole key, as in format 4 | 19.4 | 15.3 | 259 | 174 | 9,034 |
| partials, placed by key | 19.4 | 15.3 | 251 | 160 | 38,006 |
| rows, and no key ever hot | 6.2 | 4.8 | 188 | 114 | 18,249 |
| rows, and a key is hot past 16 times a shard's share | 7.7 | 5.2 | 197 | 114 | 35,910 |
| rows, and a key is hot past a shard's share (`e86d1e4e`) | 9.4 | 5.7 | 209 | 116 | 35,902 |
| **the same, with `min` and `max` placed as in format 4** (`6b8f7652`) | 11.3 | 7.6 | 232 | 143 | 11,528 |

- A relay folds only a fifth of the partials. Most groups get one row in an epoch even from 28 shards, so rows win on both hops.
- Over both hops, bytes fall far less than rows: by 13% against 46%. A partial packs into about 13 bytes, and a shuffled row carries every column that anything reads.
- With no key ever hot, the busiest root gets fewer rows than I expected. But it must match each with about 15 aggregates, and one merchant with a third of all events would send it 50,000.

**My wrong guess** was that folding protects a hot key's root. It does for sums. But about a hundred views take `max(amount)` by merchant, and their values do not fold. Placed by
merchant they all met on one shard, which got four times the rows of format 4's busiest. On 12 or 20 shards that never showed, and I found it only with this count.
A split by value would have cured it one aggregate at a time, with a scan for each. So `min` and `max` keep the old placement. On 8 shards that costs 2.7 rows
an event (10.5 against 13.2), and the plan's own time is the same (10.1 µs against 9.5). On 20 shards the busiest then takes 1.17 times the mean CPU for its epochs.

## The rows that are left

The aim was 5, and it is missed. On 20 shards a payment sends 13.6, of which these are the rough parts:

| rows | what | why they stay |
|---|---|---|
| 2.2 | shuffled by merchant, and to the thresholds | The cards' join is in another stage, so a payment goes to its card twice |
| 2.7 | to the three joins | One of them stays on its shard, once the merchants are copied |
| 5 to 6 | partials and values of `min` and `max` | See above |
| 2 to 3 | sums by country, channel, issuer or category, by a merchant and a text, or of a hot merchant | Each such key has few aggregates, or few values |
| 1.0 | changed groups on their way to a leaderboard | A rank is placed by its window |

Placing `(merchant_id, country)` by the merchant alone would save up to half a row. But the planner cannot tell it from `(tenant_id, email)`, whose groups would then lie on a few shards for good.

## Smaller steps

| step | effect |
|---|---|
| An equality on a computed value, such as `card_id % 7 = 3`, is indexed only if six conditions share the value. Lists of few constants join their sets of rows | Probing for equalities went from 4% of the plan to 2% |
| The first eight shapes for each one-column key have families of their own | With no limit at all, such families took 4% less time and 9% less cache, since idle calls are computed and stored too |
| A query change patches the source's index, and keeps the shuffles that it does not touch | Among 3,000 bespoke views, compiling took 22% of the nodes' CPU while queries changed. A create took 74 ms against 29 among 30, and then 23 against 30. The first run had a profiler attached, and the machine was busy in both |
