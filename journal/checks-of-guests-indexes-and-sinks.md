# Checks of guests, indexes, sinks and the rewritten hot paths

An independent tester (a model), who wrote none of the code, checked builds from `dfed0135` to `7f3834fd` against [the promises](../docs/guarantees.md).
The runs cover B1 to B7, B10 to B12, the guarantees for named writes, fresh reads, resumes and recovery, and those for retention, backups and upgrades.
Nodes were real processes on four shared cores, with heaps of 192 to 384 MB. PostgreSQL 15 was the reference.

## What was checked

| run | faults | compared | result |
|---|---|---|---|
| The same writes to Dunlin and PostgreSQL, under 83 or 153 views, 10 indexes, 3 sinks and migrations. Four runs, 1.26 million rows | 21 kills, pauses, wipes, joins and restarts of all | 1,190 view reads, 688 other reads, 532 subscribers' copies, 12 sinks' tables | equal |
| Two of those runs began on the release `8a6c6b5f` | all nodes killed under load, and started on the new build | every table and view | equal |
| The same on `e50bd0bb`, with 221,000 rows in the tables | 8, and a backup and restore | 246 view reads, 160 other reads, 182 copies | 14 of the other reads were wrong |
| The same on `7f3834fd`, with guests | 5 | 235 view reads, 192 other reads, 154 copies | equal, but one read got `XX000` |
| Corrections under a retention, with 32 or 38 views. Five runs, 1.9 million rows | 36 | about 1,200 view reads against Dunlin's own one-off queries, 113 tables against the acknowledged writes, 130 copies | equal |
| Java writers on each of 9 nodes, of which 6 are guests. Two runs, 1.1 million rows sent | 12, of which 3 throttled a node | each write's outcome and position against the tables' changes, and 490 fresh reads | held |
| `dunlin chaos --nodes 9 --nodes-per-shard 3 --seed 7301 --for 240s --rate 800` | 9, with partitions | 196,297 saved rows, 21,834 results | failed once, and then passed: see below |
| Identity columns under five writers that repeat their writes, with two webhooks and two sinks to PostgreSQL that fail too | 3 | 67,856 rows | equal |
| 190 random as-of and lateral views, drawn from 13 types | none | 2,272 reads | equal |
| Fixed cases of types, schemas, arrays, `inet`, functions and window frames | restart of all, backup and restore | over 1,000 answers | see below |

## What was found

| bug | state |
|---|---|
| Index reads of a large table lost rows | Its author found it at the same time. Fixed in `532f14f4`, and the same seed then passed |
| A `CHECK` or `DEFAULT` kept the old body of a replaced function | refused since `532f14f4` |
| A `TIMESTAMP(0)[]` stored unrounded values, and the text of a `TIMESTAMPTZ[]` could ignore the session's zone | fixed in `532f14f4` |
| A sink of a view with no key deleted a row that was only equal, such as `1.0` for `1.00` | fixed in `36040831` |
| `array_to_string` dropped the padding of `CHAR(n)` | fixed |
| `max` of a `CIDR` has the wrong type, and two kinds of good array are refused | [open](../docs/known-issues.md) |
| One index read, 4 s after a kill, got `XX000` for a `NullPointerException`. No node logged its stack | seen once. No fix was checked |
| Beside drops and builds of its index and changes of columns, a read got `42P01`: 2 of 1,634, with guests | No fix was checked. It did not show in 45 s on three plain nodes |

## Results that need care

**The first chaos run failed.** It shared its four cores with another cluster, 33 nodes in all. After all its 18 nodes restarted, they kept voting each other out for missed pings, and `RECOVERS_UNAIDED` ran out of time.
`VIEWS_CHANGE_EVERYWHERE` failed too: a replace ended at 392 s, and the history's last list of query versions is from 387 s, so the checker never learned of it.
The same command passed on a later build without the cluster of 15 beside it. A shortage of CPU is the likely cause, but that is not proven.

**The subscriber that stood still among 300 nodes was not reproduced.** Ten rounds on 9 and 15 nodes throttled one node and killed one or two others, under 42 or 55 Java subscribers.
On starved cores, those of views with 40,000 rows fell about 500 versions behind, but each kept moving. These runs did not put the nodes themselves a minute behind.
By reading only: `Feed.arrive` waits without a limit or a log line for a missing version above `unsureThrough`. One dropped delivery would look like that stall.

Some alarms were errors of the scripts. One compared a view of `now()` with a query's later `now()`, and one rounded a retention wrongly.

## Not checked

Freshness and speed, power cuts, full disks, Kafka, Debezium, subscriptions to PostgreSQL, TLS, grants on indexes and functions, and clusters of over 18 nodes.
Partitions came only from `dunlin chaos`.
