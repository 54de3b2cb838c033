# The promises, checked for format 8

An independent tester (a model), who wrote none of the code, recorded clients under faults at `0c30bafb`, and checked the records against [the guarantees](../docs/guarantees.md).
Nodes were real processes on five crowded cores. No check showed a bug that repeated.

| record | size | faults |
|---|---|---|
| Migrations, indexes, schemas and views that read the time, on 5 to 7 nodes | 2,882 writes | 6 rounds of overlapping kills, pauses, cuts, old and empty folders, joins and a drain |
| Transfers, with racing repeats | 1,475 writes, 195 of them large | 6 rounds, with a cold start on spoiled folders |
| Writes, transactions, subscribers and query changes, on 7 nodes | 11,617 writes | 9 rounds |
| Expiry in real time, with changes of the retention | 90,737 expired rows, 210 resumes | 16 |
| Rows that move in time, expire and are written again | 200,000 rows, 46 comparisons with a model | 11 |

It left out guests, full and slow disks, lost syncs, connectors, backups, upgrades and TLS.
Two of its leads were then shown: [a delete that a late resume calls an expiry](bugs/late-resume-calls-a-delete-an-expiry.md), and [a resume from before a replace](bugs/resume-before-a-replace-loses-versions.md).
One has not repeated: a small view's subscriber got `72000` in 1 of about 55 rebuilds after a change of retention, 16 s after a kill.

## With guests, large clusters and failing disks

Another independent tester (a model) made 13 records at `6170cfed`, with about 55,000 writes in all. Nodes had TLS and network namespaces of their own, on five saturated cores. None showed saved data lost, doubled or torn.

| records | nodes | faults | checks that held |
|---|---|---|---|
| 14,247 writes and 6,949 reads | 36 to 38, with guests | 10, among them a cut of a shard's three replicas, and spoiled folders | 40 of 41 |
| 725 writes | 5 that grew to 68 | 63 joins, then 6 and 4 kills at once | 42 of 42 |
| Four, with 16,869 writes | 5 to 7 | Full, slow, hung and dead disks, and 95 power cuts that lost unsynced data | 197 of 198 |
| Seven, of writes, definitions and migrations | 3 to 9 | Overlapping kills, pauses, cuts, joins and drains | 367 of 370 |

Four of the five misses are B8: on those cores the p99 was 2.3 to 7.6 s. In the fifth, a starved node stood aside for longer than the checker's 120 s, and then came back by itself.
The tester then let one node in eight do so in the two large records, and gave those more time to recover.
The records' errors led to [a transaction that outlived its new table](bugs/transaction-outlives-its-new-table.md). They left out the Java client, connectors, backups and upgrades.
A tester of those compared about 10,000 versions of Java subscribers, PostgreSQL sinks and webhooks under faults, and none differed. Its scripts found seven bugs with rare triggers.

## After the last fixes

Two more independent testers (models) ran the three checkers of clients' records, once each. None covers connectors, the Java client, backups or upgrades.

| commit | features | promises | ledger |
|---|---|---|---|
| `7b934a9a` | all held, 5,494 writes | 41 of 41, 33,566 writes | 53 of 53, 1,290 writes |
| `a74f3446` | 83 of 83, 3,003 writes | 39 of 39, 13,856 writes | 51 of 51, 948 writes |

At the first commit, a record with bulk writes held 53 of 54: [a version had no `progress` row](bugs/version-in-doubt-has-no-progress-row.md). Another had no verdict, since its faults went beyond the promises.
In both runs of `ledger`, on crowded cores, some large writes waited 69 to 311 s while faults came back to back. That was not looked into.

## The scripts of the reports against `5074c773`

Their 235 cases ran at `f67b97df`, without their controls. 229 passed.

| cases | outcome |
|---|---|
| 2 | Known issues: a large version for a webhook, and a dump of a view in another zone, which PostgreSQL refuses |
| 3 | Their set-up expects a table to lose rows in the middle of a window, or a new view to lack that window. Tables now keep those rows, and views show all rows of theirs |
| 1 | Its source is now refused, with the wrong unit as the reason |

An earlier run showed that [`max_by` of a `jsonb` was wrong again](bugs/lists-sorted-by-text-and-changed-values.md#the-tie-of-max_by-came-back).

## The benchmark and the package

At `7bec93f0`, with 300 views and 3,000 events/s on four nodes, `hot-root`, `drift`, `storm` and `churn` ran for 20 s each and had right answers, and so did `faults` with a kill, a pause and a cut. [`steady` and `hour-six`](cost-of-the-fixes-for-format-8.md) had them with 3,000 views, a few commits earlier.
A fresh clone built the package, whose demo had right answers outside the checkout. The known issues' own scripts were not all run again together.
