# The work after a checkpoint

**Problem.** [Short epochs](epochs-paced-by-spare-cpu.md) halved a revision's p50 and left its p99 at 245 ms. That page has the method. Sorted by the time since the last cut, the slow epochs are all in one place:

| ms from the cut to the epoch's close | -100 | 50 | 200 | 350 | 500 | 650 and later |
|---|---|---|---|---|---|---|
| from its close to its last change, p50 | 55 | 151 | 122 | 71 | 43 | 30 to 36 |

After a cut all 30 shards split their deferred input and encode their memtables, which is three CPU-seconds on 30 helper threads. No single step is slow then. Each of them takes several times as long, even the close.

## Options

Settings took turns of 5 s within six runs. Each figure is the p99 to the *last* subscriber, in ms, over about 10 s. So it is the worst of some five cuts.

| setting | six runs | median |
|---|---|---|
| as before | 279, 306, 315, 262, 351, 288 | 297 |
| deferred input in short turns of its own, and overdue later | 243, 275, 304, 246, 310, 331 | 290 |
| that, and two helpers a node in place of six | 265, 226, 3,523, 249, 253, 287 | 259 |
| that, and one helper | 400, 205, 214, 288, 173, 209 | 212 |

The second row's gain is within the noise. The later rows were measured with it. It is `63288548`, and was taken out again since `SharingTest` failed with it. One helper alone would bound a bulk load, so `AgeingPool` starts with one in six, and doubles that every 200 ms once it has been busy for 500.
A shard that never pauses still stores its deferred input after 8 epochs. **The table is of fixed settings. The ageing pool itself was not timed on that machine.**

## Under a failover and an overload

`9a3c842c` against that commit with the new pace, the ageing pool and the short turns. One run each, on four cores of a machine whose load reached 130. All answers were right.

| | before | after |
|---|---|---|
| 4 nodes, 400 views, 12,000 events/s, the worst of three kills: acknowledgment and revision p99, ms | 579, 1,047 | 559, 874 |
| the same for the returns | 409, 601 | 554, 506 |
| 3 nodes, 400 views, 150,000 events/s, one run after the other | sustained, p99 1,171 ms | **not sustained**: 81% refused |
| 3 nodes, 100 views, 130,000 events/s, both at once on the same cores: refused, and events a CPU-second | 94%, 68,334 | 56%, 76,104 |

The last two rows disagree. In the third, both closed eight to eleven epochs a second, and the machine's other load was not the same. So a loss at the highest rate is not ruled out, and needs a quiet machine.

## What did not help

| idea | outcome |
|---|---|
| `SCHED_IDLE` for helpers, mergers, standbys, the checkpoint thread, the compiler and concurrent marking | In turns within six runs of different settings, the p99 went from 293 to 259, 295 to 303, 331 to 259, 297 to 315, 815 to 398, and 253 to 208. With short epochs and G1 as it is, that is no gain. Not built: an unprivileged thread cannot leave that class again, and a safepoint waits for it while other programs fill the cores |
| A goal of 8 ms for G1's pauses | Pauses of 10 ms in place of 19, but five times as many. Revision p50 and p99 were 71 and 257 ms, against 64 and 245. One run |
| ZGC | 63 and 185 ms, and an `INSERT`'s p99 of 44 ms against 95. But 9% fewer events a CPU-second. One run, and not tried at the highest rate |

## Open

- Why threads of low priority slow every step is not proven. We suspect the collector: the five nodes pause nine times a second, for 19 ms at p50 and 50 at p99, and the split input stays alive until all of it is stored.
- Two of the six runs had one stall, of 1 and of 3 s. In the longer one some worker was late to take a close, and no sync was slow. One run before these changes had a stall of 0.9 s. The cause is unknown.
