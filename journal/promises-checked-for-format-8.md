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

## The scripts of the reports against `5074c773`

Their 232 cases ran once at `8fce4ad7`, without their controls. 224 passed.

| cases | outcome |
|---|---|
| 1 | `max_by` of a `jsonb` [was wrong again](bugs/lists-sorted-by-text-and-changed-values.md#the-tie-of-max_by-came-back) |
| 2 | Known issues at the time: fast clocks, and a large version for a webhook |
| 3 | Their set-up expects a table to lose rows in the middle of a window, or a new view to lack that window. Tables now keep those rows, and views show all rows of theirs |
| 1 | Its source is now refused, with the wrong unit as the reason |
| 1 | It needs `nft`, and passed once that was installed |
