# Checks of the redesigns

An independent tester (a model), who wrote none of the code, checked the changes after `72740a5b` against the [promises](../docs/guarantees.md) as they landed.
All runs had 3 to 8 node processes with heaps of 256 to 768 MB, on four busy cores. So they say nothing about speed.
A *fault* is a `kill -9` of one, two or all nodes with a restart, or a pause of up to 7 s.

## What was checked

| change | promises | what was compared | counts |
|---|---|---|---|
| A `COMMIT` with new columns and views | T2, T4, T6, S1, S2 | Two sessions race to add and fill columns of one table, with and without a key, beside a writer. Their blocks succeed, lose a row, build a view with errors, are canceled, or lose their connection. Each must leave all or nothing | 132 blocks, 12 faults, 74 views, 330 subscribers' copies and replays by `AFTER` |
| Backups during such commits | T6 | Each was restored. The columns, their values and the view had to agree, and the next column had to take another type | 6 backups |
| Writes on a route | B2, G1, G3, G6, G12, G13, W3, W4, R3 | A Java client for each first node, on grids of width 2 and 3, beside SQL, migrations and a dropped table. Each acknowledged position was held against the table's changes. Some writes were whole, repeated, too old or against a `CHECK`. One cluster grew from 5 nodes to 8 | 61,451 acknowledged writes, 38,758 of them before the change landed. 1,003 fresh reads, 18 faults |
| Pre-aggregated joins | B4, B5 | Inner, outer and chained joins gained and lost readers that need single values, under corrections of both sides, with extreme values and up to 50,000 rows | 2,695 comparisons, 867 of them under a retention. 8 faults. `EXPLAIN` showed 62 of 113 sampled joins as pre-aggregated |
| Top-Ns, rules and reordered conditions | B4, G11, B13 | Random views against PostgreSQL, once with failing values and once with a hot key on 256 MB | 299 comparisons, 57 copies, 8 faults |
| Expiry by horizons | R1, R2, S1, S2 | 32 views, replaced under corrections that move rows in time. The table was held against the acknowledged writes and its horizon. One run had caches of 200 kB | 696 comparisons of views, 58 of the table, 78 copies, 7 faults |
| Changes of a retention | R2 | Five tables with 38 views each. The retention was reset, made longer or moved to another column, and all nodes were killed | 760 comparisons at `7e8458f2` |
| A partly expired table | R2, R4, O2 | 120,000 rows went through an upgrade from `8a6c6b5f`, corrections, growth, a kill, a backup and a restore | 36 comparisons |
| Recycled log files | B1, B2 | Nodes were killed within a second of starting to write over an old file | 318 named writes, 18 files, 6 kills |
| Migrations | B4 | Renames, swapped and reused names, drops and wider types, under eight views and a writer | 1,176 comparisons, 5 faults |
| A full disk | B2, G17 | One of 4 or 5 disks filled. Then other nodes, or all, were killed | 4 whole runs before the fix below, and one after |

At `90b9e5da`, the partly expired table passed again, and so did 240 more comparisons under expiry. `dunlin chaos` passed there on grids of width 2 and 3, with seeds 9107 and 9108.
Those two runs had 11 faults, among them partitions and empty and old disks, with 107,178 saved rows and 42,574 results.

But for `chaos` and the runs against PostgreSQL, a view was compared with its query as a one-off `SELECT`. A bug that both share would not show.

## What was found

No acknowledged write was lost or doubled. These four were fixed by their authors, so none is among the known issues.

| seen at | what happened | fixed in |
|---|---|---|
| `c1adabfe` | A wrong answer. When a retention grew from an hour to 30 days, today's row left a view of daily totals, and new rows did not bring it back | `397ff008` |
| `c1adabfe` | `RESET (retention)`, or a new event time, ended the subscriptions of views with windows | `397ff008` |
| `397ff008` | That fix let a reset under subscribers stop all versions, and so all fresh reads. A restart of every node did not help | `76e2451d` |
| `1771b5d5` | Among four nodes, one with a nearly full disk was voted out five times in 11 s. When another was killed, reads and writes failed until it returned, and some 400 rosters were decided | `080cd6b3` |

One difference from `8a6c6b5f` is meant: after a retention grows, a row from before the horizon is still refused.

Three alarms were mistakes in the checks: a set-up that had been refused, a horizon that was converted to its table's zone twice, and lower revisions that came after their tombstones had rightly gone.

## What was not covered

- Power cuts. `kill -9` keeps the page cache, so a missing sync in a recycled log file would not show.
- A full heap that hands its shards over, and several full disks at once.
- Whether a standby was warm when it took over, and whether a cache had in fact evicted.
- A backfill that fails for memory or disk inside a `COMMIT`.
- More than 8 nodes, retentions of hours, and wrong clocks.
- Avro, and all other sources and sinks.
