# The promises, checked for format 7

An independent tester (a model), who wrote none of the code, checked `4aaf78eb` and `791a7f3b` against the brief and [the guarantees](../docs/guarantees.md).
Nodes were real processes with heaps of 96 to 384 MB. Two or three clusters mostly shared four cores, so the runs say nothing about speed.
*Guests* means `--nodes-per-shard 3`, under which two nodes in three own no shard. The [last section](#repeated-after-the-last-fixes) covers a later commit.

## What was found

**An index read can give rows twice.** A second after a kill, one statement counted 71 more rows by an index than by a scan.
That table had a retention, so expiry and the standby's caches were the first guesses. Both were wrong: 2,406 reads through 20 faults did not show it.
The code gave a better one. `ViewReader.scanInSlices` closes the open stretch of deferred input before it starts, and `lookUpInSlices` does not.
The stretch can then be stored under the read's version between two of its steps, and its rows count both as stored and as waiting.
An index that is read often defers nothing, which explains why more readers hid it.
A slow read of a new index, beside 17 lookups and a write, was wrong in 5 of 6 tries with no fault, by up to 11,000 rows in 101,000.
That the first case had this cause is likely, but not proven. No fix was checked.

**A user cannot call another's SQL function.** Unless she is an administrator, she gets `42501`, with the detail that a privilege was revoked meanwhile. No fix was checked.

## What was checked

| run | nodes | faults | compared | result |
|---|---|---|---|---|
| Racing writes, transactions, subscribers and query changes, with TLS, in network namespaces | 6 at first, guests | 15, with partitions, flipped bits, an overload and a cold start | 27,812 writes and 6,866 reads, by 40 checks | held |
| `dunlin chaos`, seed 7302 | 9, guests | 11, with four starts of all nodes, old folders and partitions | 84,644 saved rows, 25,392 results | held |
| Small commits and large writes on disks of 700 MB | 5 | 6, of which 4 filled a disk to about its reserve | 1,054 writes and 229 reads, by 48 checks | held |
| Nine followed sums under corrections, expiry and eviction, while 3 shards split into 12 | 3 to 7 | 7, with a wipe and a restart of all | 280,078 rows written, 15,840 versions of views | equal |
| The same with no split | 6, guests | 5 wipes, 1 double kill | 369,478 rows, 20,493 versions | equal |
| The same views under a light load | 36, guests | 7, with a wipe and a restart of all | 21,617 rows, 9,675 versions | equal |
| The same | 34 owners | 4, with a restart of all | 4,494 rows, 2,448 versions | equal |
| 83 views, 10 indexes, 3 sinks and migrations, against PostgreSQL 15 | 9, guests | 6, with a restart of all | 223 view reads, 180 other reads, 154 subscribers' copies | equal |
| Corrections under a changing retention, with 37 views | 4 | 6, with two restarts of all | 173 view reads, 17 tables, 26 copies | equal |
| Views relative to `now()`, then a backup and a restore | 6, guests | 5 kills and pauses | 2,454 view reads | equal |
| Renames, drops and wider types under views | 6, guests | 2 kills, 2 restarts of all | 885 statements, 1,464 view reads | equal |
| A subscription to PostgreSQL, with refreshes, a backup and a restore | 6, guests | 6, and 2 crashes of the database | 2,964 transactions, 561 reads of their total, the final tables | equal |
| Two webhooks and two sinks to PostgreSQL that fail too, twice | 6, guests | 12, with three restarts of all | 552,051 rows | equal, but for the one index read |
| Two backups and two restores, each with a fault or a join | 3 to 5 | kills of one node, of all, and of the command | 602 named writes, repeated after each restore | equal |
| Java writers on every node | 9, guests | a throttled node, a double kill, a restart of all | 1,044,194 rows sent, 299 fresh reads | held |
| 88 grants and revokes, read through indexes, functions and schemas | 6, guests | 3 wipes, a restart of all | 872 statements to deny, 184 to allow, 184 reads of a masked row | nothing leaked, but functions were refused |

The views of the runs for the changing retention, `now()` and migrations were compared with Dunlin's own one-off queries at the same version.
The followed sums were recomputed in Python from their table's subscriber, and that was held against the acknowledged writes.

## Results that need care

- The [earlier failure](checks-of-guests-indexes-and-sinks.md) after a restart of all nodes did not come again, even with 34 nodes on four cores. Its own command was not repeated. The slowest write among those 34 took 61 s.
- The first run of the followed sums failed by an error of its model, which did not allow a delete to find its row expired. It now allows that only for a row that was old enough.
- The first run of the Java writers passed with 230 rows, because the writers had died of a race in their set-up. Their death now fails the run, and that run is not counted.
- One statement that should have been denied got `0A000`, since it is unsupported for everybody. It was replaced by one that is supported, and that has not run.

## Not checked

Power cuts, wrong clocks, Kafka, Debezium, upgrades, `salvage`, runaway views, hot keys and storms at full size, and freshness under load.
Clusters of over 32 nodes met no partition, and guests no full disk. It was not confirmed that the throttled node stood aside.
Masks were not checked through another user's function, since such calls were refused.

## Repeated after the last fixes

Another independent tester (a model) ran 20 cases on `5e8b8736`, once each, six or seven at a time on 16 busy cores. **19 passed, and one failed by an error of its script.**
They were the 16 runs above, the two findings, transactions among guests, and large writes with a restore. The index read and the call of a function are now right. The index case still failed on `fa16f939`, before its fix.
Most runs did less work than above: 5,157 versions on 36 nodes, 143 view reads under a changing retention, and 830 relative to `now()`. The slowest write on 36 nodes took 56 s.

**The failure** was in the two backups and restores. Two transactions got `40001`, one before the backups and one among the repeats. The script did not retry them, and counted the first as saved.
Those two explain each difference exactly: -920 in a weighted sum after the first restore, and 20 rows and 9,520 after the second.
A copy of the script that retries a transaction after `40001`, under the same key, ran once. It met one, and both restores were equal. Nobody else has reviewed that change.

A subscription that ran again still showed its old `last_error`. What the first two lines of "Not checked" name was not checked now either.

**Changed tests,** from `36102cef` to `aeb805b8`:

| test | verdict |
|---|---|
| `GrowthTest` and its rig | Stricter. `place` still ignored its sends, and now checks that Kafka took them, as `fill` does |
| `TrialMeterTest` | The product's limit is looser, and two cases that were refused would now pass. The new ones are 14% and 3% over the limit, where the old were 16% and 5% over theirs |
| `DocsExamplesTest` | It reads every page, but the shorter manual had 57 expected rows at `15ac686f`, where there were 80. They were not restored |
| Two deleted known issues | Cases in `GrowthTest` and `queries.sql` replace them |
| Four tests of open known issues | Two are now marked as races. One accepts `57P03` from a read, under the same 2 s. One has a new step in its set-up |
| The others | Only new cases, helpers, signatures and comments |

In a fresh clone of `15ac686f`, the README's `demo`, `package`, `cluster` and SQL worked, on other ports. So did the package's `bin/dunlin demo` with the checkout moved away.
