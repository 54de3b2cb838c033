# What 3,000 unlike views cost

## The problem

`make_unlike.py` gives each view its own conditions and expressions. Three nodes of one core, with five query changes offered a second, did not sustain 1,000 events/s on `8a6c6b5f`: 334 events a CPU-second, and a p99 of 2.9 s.
The goal is 5,000 events a CPU-second, and a change that is live in 1 s.

The guess was that code which walks all views took the time. **That was wrong.** All work on the catalog was about 6% of a node. The plan itself was the largest part.

All figures are single runs on a machine with a load of up to 180, so times differ by about 10% for the same code. The counts are exact.

## The plan alone

`FlowBenchmark` on seed 7101, with three shards and `-Dcards=30000 -Dhistory=2000 -Drows=500`. Each row adds to the one above, and is for each payment.

| change | µs | rows sent | garbage, kB | checkpoints, B |
|---|---|---|---|---|
| none, three runs | 273 to 319 | 105 | 440 to 470 | 2,500 or more |
| a long projection stores only what its query reads | 194 | 33 | 180 | 318 |
| cheap conditions first, `AND` and `OR` only on undecided rows, `%` by multiplying | 178 | 33 | 157 | 318 |
| a top-N keeps a small partition whole | 142 | 33 | 99 | 318 |

- **Hidden copies.** `LEFT JOIN merchants o ON ... AND o.mcc + 3 * o.risk_tier > 5074` may overflow, as far as the planner knows. Each right column then holds several copies of that condition, which is too long to compose, so the planner stored the rows: every payment with every column, for each of 73 views, before their `WHERE`.
  `Demand` now carries the wanted columns and conditions down to that point. Before, 180,000 payments filled a heap of 4 GB. That may be why one such view was once suspended for memory, and why a restore of this set did not end. Neither was tried again.
- **Top-Ns of one row.** A view over a view keeps one row for each key with a top-1. An update deletes the only cached row, and the new one sorted after it, so the operator read its stored rest, with all history that no merge had cancelled yet.

Two changes gained nothing that showed. Tight loops for `+`, `-` and `*` with a constant, together with matching a filter's own conditions on lists of rows in place of bit sets, gave 111 µs against 114 side by side, and 11.1 against 10.3 on the main set.
The loops stayed, since they do less. The lists were taken out again.

## The cluster

`dunlin bench --scenario churn --change-every 200ms --kill-every 0`, on three nodes of one core with 100,000 cards. All answers were right.

| events/s | `8a6c6b5f` | after these changes |
|---|---|---|
| 1,000 | p99 2.9 s, 334 a CPU-second, with tests on the same cores at its start | |
| 5,000 | ended in the warm-up, 10 s behind | sustained: p99 1.1 s, 1,534 a CPU-second |
| 8,000 | | 18% refused, 2,422 a CPU-second |

The later code also has other changes of the same day. The goal is not reached. What is left is flat: filters 10%, the collector 14%, the event loop 14%, checkpoints of thousands of tiny stores 12%, and about 4,000 operators that each take a few rows an epoch.
The plan has 45 stages and 2,900 lanes, so a longer epoch is much cheaper for each row.

## Builds under a stream of changes

Each new build set its scan's steps back to 32 rows. With one arriving before every step, no build ended until the client stopped sending them.
Now the third such restart in a row, and the later ones, only cap the step at 16,384 rows, which a view over a small table takes at once anyway. A join that multiplies has a scale of its own.

A trace then shows scans of 32,000 rows a shard ending in two steps, about 1 s. But the median from `CREATE` to live stayed at 5 to 8 s, against 7 s before. The same trace shows why: a build that feeds a multiplying join makes the whole scan of the payments start at 16 rows, for all who share it, and this set has many such joins of views.
Such builds need a cursor of their own.

## Subscribers and the exchange

With all 3,000 views of the main set subscribed, at 12,000 events/s, subscribers take 23% of the CPU: deriving 3.8, shortening and encoding 4.8, the event loop 5.6, decoding and pairing 4.3, sending 3.8. So no work on them alone can double that case.
A subscriber's node now skips pairing when the shards have found every replace, and asks only a route's own feeds. Neither was timed by itself.

**Not built: keeping the sent bytes for resending.** A node folds its shards' rows together before it encodes them, and the resend buffer belongs to one shard, which may move alone. The second encoding is 0.7 to 1.7% of a node.
**Not built: text as dictionary codes.** All of `BatchCodec` is 2.4 to 4%, and hashing 1%.

## Making views and snapshots

3,000 views take about 30 s on those nodes, before and after. Early in that time 45% of the CPU is the JIT compiler, and most of the rest is binding and planning in code that is still cold. A statement is bound twice, and planned once more than on each node.
400 snapshots took 11 s and now take 3.3 s. That is the benchmark's doing: it opened them one after another, and each waits for a round trip to all shards.
