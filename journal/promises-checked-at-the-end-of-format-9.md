# The promises, checked at the end of format 9

An independent tester (a model), who wrote none of the code, recorded clients on real nodes after the last change of code, and checked the records against [the guarantees](../docs/guarantees.md). This follows [the check on starved machines](promises-checked-on-starved-machines.md).
No record showed a loss, a wrong row or a leak. Three faults were found. None is fixed, and each has a test and a line in the [known issues](../docs/known-issues.md).

Every run was of `3f2c9f1b3`, whose product code is the final one. Nodes had one core and 256 MB. Two clusters shared nine busy cores, so no time here says anything about speed. Each record was made once.

## What was found

| fault | promise | how often | release 0.8 |
|---|---|---|---|
| 240 reads of 5 MB at once run their node out of heap | M1 | 2 of 3 runs. A fourth failed, with no output kept | one run passed, and two gave no verdict |
| [Two tries of a failing write get two errors](bugs/failed-search-runs-anew.md). Nothing is saved | G3, G16 | 6 of 953 writes | not tried |
| [A large write is told a later version than its first](bugs/large-write-is-told-a-later-version.md) | a sentence of the manual | 5 of 5 writes | the same |

The first came from an old script that guards against a bug's return. Its cause was not looked for, and it may be new in this release.

## The records

*Promises*, *ledger*, *events* and *definitions* are the earlier checks'. The others were written for the newest code:

| checker | its clients | aimed at |
|---|---|---|
| streams | Three Java clients pipeline writes, and send a third of them twice. A fourth follows four views, one of them two groups deep | retries with no read, convoys, the write route, the client's change of nodes |
| lookups | Counters whose value is known at every version are read by key and followed. Dated writes are repeated at distances of one to thousands | spares that answer for a lagging owner |
| doomed | Named writes fail only while another client keeps a zero in their way. A fifth go to two nodes at once | remembered failed searches |
| isolated | A user has only three views with `on_error = 'isolate'`: a group, a rank and an outer join. Failing rows hold secrets | leaks |
| moves | 240,000 or 400,000 rows are loaded under `HAVING` views, and corrected while two clients build views | builds that go before the planner's moves |

Clusters of 9 and 12 nodes had `--nodes-per-shard 3`, and so witnesses, spares and guests. All but 13004 had `--grid-width 2`, for relays, and that one had 3. *Heirs* counts promoted spares.
A *starved* owner has its workers held for up to 9 s at a time, and still answers pings. In *keepers*, two keepers lag, all seven die, two others return with old or empty folders, and the rest are late.

| seed | nodes | checkers | writes | faults | heirs | result |
|---|---|---|---|---|---|---|
| 13001 | 9 | streams, lookups, doomed, isolated | 19,878 | 10: starved owners and spares, a routing term meanwhile, paused leaders, keepers, cuts, an emptied disk | 7 | held, but for the two errors |
| 13002 † | 12 | streams, lookups | 19,436 | 12: five owners lose rounds, starved owners, paused leaders | 11 | held |
| 13003 ‡ | 4, plain | all five new ones | 22,781 | 8: kills, of all too, a pause, cuts, a slow disk, an old one | | held, but for the two errors |
| 13004 | 9 | moves, isolated, definitions | 1,160 | 10: kills of all, heirs with no copy, starved owners, paused leaders, an old disk | 3 | held |
| 13005 | 9 | promises | 10,674 | 5: restarts in a replace, a long pause, a slow leader, an heir with no copy, two old disks | 4 | all 38 checks held |
| 13006 ‡ | 12 | streams, lookups, events | 9,980 | 5: overlapping kills and cuts, keepers, starved owners, paused leaders | 4 | held |
| 13007 | 9 | ledger | 312, 77 of them large | 5: spoiled gateways, keepers, starved owners | 6 | all 52 checks held |
| 13008 | 9 | moves | 207 | 7: faults timed to builds, starved owners, paused leaders | 2 | held |

‡ These had `--epoch-millis 200`. In 13006, two Java writes of one busy key failed at their deadline of 100 s, with `40003` and `57P03`. The cluster was down for most of that time.

† This build had three lines changed. Runners kept a fortieth of their rounds, spares had the shorter patience from two shards on, and an owner could be told to drop the messages of exchanges.
Four of the five owners that lost rounds then asked to hand over. The fifth had lost its spares too, and asked for a routing term.

In all, 40,252 Java writes to a table with no key counted once each. 10,780 lookups were exact or fresh, and 22,505 versions of followed views equalled their recomputation.
The user with only the views had exact copies at 10,344 versions, and none of her 2,835 error rows and 1,877 answers had a hidden cell.

## The promises

| verdict | promises |
|---|---|
| broken | M1, G3 and G16, as above. G3 held for every write that was saved |
| held | B2–B7, B11, B12, G1, G2, G4–G7, G9, G10, G12, G13, G17–G21, W1–W3, W5, W6, T1, T2, T4–T9, S1, S2, R1–R3, Q1–Q3, A2, A3 |
| held, on little evidence | B1, by kills and spoiled folders with no lost sync. B8, with a p99 of 1.2 s between the faults of 13005. B9, B10 and G14, by a few cuts and no overload |
| not checked by these records | B13, G8, G11, G15, W4, T3, R4, Q4, O1–O5, A1, A4, K1–K5, M2–M4, U1–U3 |

## Old bugs

Of the 232 light scripts that show bugs of an earlier release, 217 were run, without their controls. There was no time for 15 of Kafka's sources. 204 passed, and these did not:

| scripts | why |
|---|---|
| 1 | the large reads above |
| 2 | known issues: a dump that PostgreSQL refuses, and a webhook's large version. The second's output was not kept |
| 3 | stalls that the changelog announces: keys that move between Kafka's partitions, and a sink's table with a cascading foreign key |
| 3 | the scene is now refused or goes otherwise: a synchronous standby, a sink's row in error, and a column in microseconds |
| 3 | the set-up expects other rows to have expired. One fails alike on 0.8. The other two seem to predate the horizon's lag behind short windows, and were not tried there |
| 1 | a Java client of an early release saved nothing, so there is no verdict |

## The simulator

All 198 new seeds passed, which is few. They ran before two of the simulator's own rules were tightened.

| seeds | workloads |
|---|---|
| 8 each, from 105,000,000 in steps of 1,000 | all eight with `--guests`, and then all eight without |
| 10 each, from 105,100,000 in steps of 1,000 | all but `--migrating`, with `--guests` |

## Where the checkers were wrong

- *Moves* took a large write's version for its first, which found the third fault. It now takes such a write whole or not at all in the versions just before.
- Its views first had no window, so 13003 and 13004 had no prefilter and no move. In 13008, 16 views ended behind one, but nothing shows that a build overlapped their move.

Four records were spoiled by hand, with a doubled write, a stale lookup, a missing version and a leaked key. The checkers found each. They were not tried on a build with a planted bug.

## Not covered

- Nothing shows that a spare answered a lookup or resent a round, or that a retry needed no read. The loads and faults only made those likely.
- No fault was timed to a snapshot of the catalog, and no cluster had 16 shards.
- Lost syncs, full disks, overload, joins, drains, splits, upgrades, backups and connectors under faults, and fewer than three runners.
- `dunlin chaos`, `dunlin bench --faults` and the random views against PostgreSQL were not run.
