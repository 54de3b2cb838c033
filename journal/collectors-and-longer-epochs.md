# Collectors and longer epochs

**Problem.** After the redesigns these goals were open: 1,000,000 events/s with a p99 under 500 ms, 55,000 events a CPU-second, a lookup's p99 of 15 ms, 5,000 for the unlike set under constant change,
and twice the release's figure with all views subscribed and under the bespoke set.

The first was met, in two short runs. **The others are missed.** Two small changes won, but **are not merged,** as they came too late for the full tests. On `try/no-refinement` (`841541cb`), G1 no longer refines cards concurrently, and the event loop no longer deflates a catalog snapshot.

## Method

| name | how |
|---|---|
| quiet | `6b9556d7` on 32 AMD EPYC cores: `dunlin bench --nodes 5 --cores-per-node 6 --history 2000000 --warm-up 12s --for 25s`, after a ramp of 12 or 20 s. Seeds 66201 and 66202 |
| small | `4aaf78eb` on three nodes of one core and one shard, which share four cores of a busy machine with the generator. Runs of 24 to 40 s, with 100,000 to a million cards. Seeds 66101 to 66105 |
| mixed | The same, with four or five nodes that each have other JVM options. All meet the same load and noise. Two equal nodes differed by 5% in all, and by 1% in the collector's threads |

Every figure is one run. Answers were right in the quiet and small runs, and not checked in the mixed ones.

## On the quiet machine

All runs were sustained. Waits and pauses are in ms, and pauses are those of all five nodes over the whole run.

| events/s | settings | revision p50, p99 | events a CPU-second | pauses: count, p50 | p99 of `INSERT`, table lookup |
|---|---|---|---|---|---|
| 1,000,000 | as before | 236, 474 | 42,992 | 1,098, 22 | |
| | **no concurrent refinement** | 201, 454 | 43,427 | 992, 20 | |
| | that, and at least 15% of the heap young | 222, 522 | 43,432 | 574, 31 | |
| | both, and `--epoch-millis 200` | 265, 557 | 51,181 | 587, 29 | |
| 420,000 | as before, in [earlier runs](second-redesigns-against-the-release.md) | 50, 122 | 26,481 | | 44, 30 |
| | no concurrent refinement, and 15% young | 51, 154 | 26,880 | 378, 24 | 64, 34 |
| | generational Shenandoah | 54, 250 | 22,238 | 300, 0.1 | 32, 23 |

## The collector

CPU time of the collector's threads in ms a second, and then the median and longest pause, in mixed runs. A node used 410 to 690 ms a second in all, without its compiler and merges.

| | as before | no concurrent refinement | that, and 15% young | Shenandoah |
|---|---|---|---|---|
| 3,000 views, heaps of 2 GB | 43: 20, 68 | 32: 18, 76 | | 65: 0.1, 5 |
| the same again | 32: 15, 47 | 23: 16, 74 | 17: 36, 71 | |
| all views subscribed | 105: 20, 73, and 104: 19, 65 | 73: 21, 76 | 36: 37, 71 | |
| 1,000 views, heaps of 450 MB that are 60% full after a collection, with writes refused | 87: 16, 91 | 69: 16, 130 | 69: 15, 92 | 436: 0.0, 263 |

- **Refinement is off.** That saves 2 to 5% of a small node, and the quiet machine's 1% is within its noise. The median pause is the same, but the longest was longer in all four mixed runs. It was shorter on the quiet machine.
- **A larger young generation is not set.** It halves the collector's time with all views subscribed. But its pauses are up to twice as long, every p99 of a revision was worse, and the small heap had three full collections against one.
- **Shenandoah is not set.** It doubled the CPU time of the node with the small heap.
- **Our wrong guess** was that pauses alone set a lookup's p99. With none over 5 ms it was still 23 ms. What else lookups wait for was not traced.

| also tried, in one mixed run each | outcome |
|---|---|
| Cards of 128 bytes | 37 ms a second against 32 |
| A goal of 8 ms, and 1% young | Pauses of 9 ms, but twice as much time in them |
| The JVM's usual limits on inlining | No faster after a minute, and the compiler took 447 ms a second against 101 |
| No speculation in the compiler (`PerMethodTrapLimit=0` and the like) | The compiler took 78 against 101, and the workers 187 against 165 |

## Longer epochs

| small runs | epochs by load | `--epoch-millis 250` |
|---|---|---|
| unlike set, 18,000 events/s: events a CPU-second, p50, p99 | 5,604, 237, 814 | 6,474, 279, 685 |
| all views subscribed, 45,000 events/s | 14,143, 175, 378 | 15,704, 287, 520 |

So epochs of 200 to 250 ms give 11 to 18% more events for a CPU-second, and results come 40 to 110 ms later at p50. **The limit stays at 100 ms.**
At 1,000,000 events/s the longer epochs put the p99 over 500 ms, and a node that falls behind lengthens them anyway. Whether they raise the highest rate was not tried.

## The unlike set

Its earlier 2,172 events a CPU-second were mostly fixed costs. The same three nodes gave 2,261 at 6,000 events/s, 3,787 at 12,000 and 5,604 at 18,000, with no query changes.
With five changes offered a second they sustained 16,000 at 4,547, under a profiler. But only 22 of 153 changes were made, since the others found too many under way, and a new view was live after 3.6 s at p50. So that goal is missed.

## Groups placed by their identifiers

`17e13d17` (`try/all-groups-by-identifier`) [sends 8.7 rows for a payment](cost-of-the-plan.md#the-rows) where `b37a656c` sends 12.6. Both ran at once on the same cores, at 20,000 events/s with epochs of 100 ms.

| events a CPU-second | `b37a656c` | `17e13d17` |
|---|---|---|
| `steady` | 14,433 | 15,269 |
| `hot-root` | 17,280 | 17,359 |

None of the four was sustained: all had stalls of seconds, and refused inputs. So the gain is 0 to 6% at best, and three shards say nothing of a hot key among many. It stays on its branch.

## What the profiles ruled out

Shares are of all threads but the compiler's, in small runs.

| idea | share | verdict |
|---|---|---|
| Take the catalog snapshot off the event loop | For the unlike set, about 100 ms to write it and 55 to deflate it, once | The checkpoint thread now deflates it. The writing reads the planner, which only the event loop may, and stays |
| Keep a prepared lookup's plan | 4.6% under `pgbench -M prepared` with nothing else running | Not built. The binder folds the values into the plan. Those 16 clients made 781 lookups a second, as each waits for an epoch of 20 ms |
| Pair and encode a view's changes once for all its subscribers | 2.2% with all views subscribed | Not built. Each view has one subscriber there, so nothing would be shared |
| Do not walk all subscribers in each tick | 1.1% of the same | Not built |
| One probe of an arrangement's changes for all its joins | 0.8% of the bespoke set in the test for partners, and at most 1.5% after it | Not built. Their reads of the arrangement from the LSM tree take 4.6% |
| Keep a join cache's size, in place of adding it up | About 1% of the bespoke and the unlike set | Not built. The sum also prefetches |
