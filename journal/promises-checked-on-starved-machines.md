# The promises, checked on starved machines

An independent tester (a model), who wrote none of the code, recorded clients on real nodes while relays, racing runners and replays within a routing term landed. It checked the records against [the guarantees](../docs/guarantees.md).
No record showed a loss, a wrong answer or a crash. Three smaller faults were found, and two of them are fixed. This follows [the check under takeover](promises-checked-under-takeover.md).

The builds were not changed. Up to three clusters shared four cores of a machine whose load was mostly over 100, so no time here says anything about speed. Each record was made once.

## What was found

| fault | promise | state |
|---|---|---|
| [A correlated subquery gets an internal error](bugs/negative-id-breaks-the-catalog.md) | new with the catalog of tries | fixed. An existing test showed it, and no record did |
| [A fault tells a transaction that its new table was dropped](bugs/fault-calls-a-new-table-dropped.md) | G16 | fixed |
| [A named write whose search has failed runs anew](bugs/failed-search-runs-anew.md) | G3 | fixed since, and as old as release 0.8 at least |

Two messages are poor, and were left. A failed `WHERE` of a write shows its row with no column names. A row that has passed its retention before `ADD PRIMARY KEY` is refused under the table's staged name.

## Faults

The earlier check's faults were used too, among them keepers that lag while two others roll back. The new ones hold single threads of a node as a debugger does, so that it lags and still answers pings.

| risk | fault that was aimed at it |
|---|---|
| An owner's rounds end before it has sent | Its workers are held for 0.5 to 6 s at a time. Then it dies, or its spares do, or a neighbour |
| A lagging spare is promoted | Both spares' workers are held for up to 18 s, and the owner dies. Sometimes a spare dies next |
| A shard is replayed within the routing term | Both spares restart, and the owner dies as soon as they are ready. Sometimes a neighbour dies too |
| A returned node is promoted | Four owners of one shard in a row are paused for 1.2 to 6 s |
| A relay's message is lost | Links between two shards' runners break for up to 0.8 s |
| A machine accuses sound nodes | Its three nodes lose their links to another machine |
| A commit rests on an unsynced record | A preloaded library notes the log's unsynced bytes and delays syncs. After a kill, those bytes are cut off, zeroed or given a hole |

## The records

Unless a row says otherwise, clusters had nine nodes with three shards, seven keepers for each, and two hops with relays. Those with 12 nodes had four shards. *Counts*, *ledger* and *features* are the earlier checks'. The others are new:

- *Doomed* sends writes of 2 to 20,000 rows that fail only while another client keeps one row in their way. Most go to two nodes at once under one key, and are repeated later. Each must be saved whole or not at all, and no refusal may follow a success.
- *Catalog* has three clients create, replace, rename, grant and drop up to 150 views in a commit, and compares another connection's catalog with a model.
- *Keys* creates tables of up to 20,000 rows, and adds their primary key in the same transaction.

A † means that kills lost unsynced bytes. A ‡ means that threads were held, or owners paused, beside all other faults. *Heirs* counts promotions and, after the plus, replays within a term.

| checker | commit | seed | size | faults | heirs | result |
|---|---|---|---|---|---|---|
| counts | `904fef2de` | 12001 | 6,659 writes, 3,343 reads | 8 | 4 + 0 | held |
| counts †, 12 nodes on four machines, no witnesses | `904fef2de` | 12003 | 5,052 writes, 3,271 reads | 7 | 8 + 1 | held |
| doomed, keys † ‡ | `904fef2de` | 12006 | 210 doomed writes, 26 keys | 6 | 12 + 2 | found the faults of G3 and G16 |
| catalog, keys | `0954956cc` | 12008 | 45 transactions of 1,782 definitions, 47 keys | 7 | 9 + 1 | held |
| features † ‡: expiry, migrations, definitions | `0954956cc` | 12009 | 639 writes, 703 reads | 5 | 6 + 2 | held |
| doomed, open transactions † ‡ | `fb4dbb938` | 12010 | 40 doomed writes, 164 transactions | 7 | 15 + 3 | held |
| ledger † ‡, 12 nodes | `45ac26b70` | 12012 | 259 writes, 59 of them large | 2 | 5 + 1 | held, but see below |
| counts † ‡, 12 nodes | `a5bf02ae0` | 12014 | 1,715 writes, 1,107 reads | 5 | 2 + 1 | held |
| counts ‡, mostly lookups and resumes | `a5bf02ae0` | 12015 | 2,091 writes, 2,093 reads | 7 | 11 + 3 | held |
| doomed, catalog, keys † | `f47b1f79a` | 12020 | 75 doomed writes, 5 transactions, 22 keys | 6 | 4 + 2 | held |
| counts †, 12 nodes | `310e9052d` | 12021 | 2,540 writes, 2,395 reads | 6 | 3 + 1 | held |
| counts †, 4 nodes with no spares | `b66244f66` | 12022 | 9,956 writes, 1,288 reads | 6 | | held |
| counts † | `b66244f66` | 12023 | 6,943 writes, 3,028 reads | 6 | 5 + 0 | held |

The ledger run gave up on a recovery after 120 s. A held owner had asked to be out for being behind, which [lasts two minutes](../docs/operations/recover.md), and it was back just after the limit. So it ended after two faults. It was not run again.

Java subscribers ran beside nine of the records with spares. For each relation, one followed on two nodes, one did so and read slowly, and one kept taking new snapshots on a single node. Copies at equal versions had to be equal, and only rows that were sent could leave.
All 31,728 comparisons were equal, and 95% of the versions came while a second stream was open. That was through kills, pauses, large writes, replaces, expiry and migrations.

## Answers

| checker | commit | seed | compared | faults | result |
|---|---|---|---|---|---|
| random views against PostgreSQL, 3 nodes | `904fef2de` | 12002 | 212 views, 38 copies | 5 | equal |
| the same on 9 nodes, with hot joins | `fb4dbb938` | 12011 | 122 views, 38 copies | 5 | equal |
| the same on 3 nodes, with builds in slices | `493378783` | 12019 | 250 views, 22 copies | 4 | equal |
| rules | `904fef2de` | 12005 | 287 views, none behind a prefilter | 4 | equal |
| rules | `904fef2de` | 12007 | 287 views, 139 behind one | 4 | equal |
| rules | `493378783` | 12018 | 287 views, 125 behind one | 3 | equal |
| `bench --scenario hour-six`, 3,000 new queries, 70 changes of them, 4 nodes | `493378783` | 12016 | 72 views, 55 subscribers | 2 | equal to DuckDB |

*Rules* has 41 views with `HAVING`, `min`, `max`, joins and top-Ns over a table with a retention of 80 s, under corrections and deletes. It reads the table and all views at one version, and PostgreSQL recomputes them.
Each run began on release 0.8, and was upgraded after the second of seven comparisons. In 12007 the writer stood still for two minutes after the upgrade, by the tester's mistake, so only 12018 corrected rows in the release's prefilters.

The benchmark ran at 1,000 events/s. It said "not sustained", for a p99 of 6.3 s in its warm-up, while other clusters had the same cores.

The simulator passed all 88 new seeds that it was given, which is few:

| commit | seeds | workloads |
|---|---|---|
| `0954956cc` | 8 each, from 120,100,000 in steps of 1,000 | the first four, with `--guests` |
| `f47b1f79a` | 6 each, from 120,200,000 in steps of 1,000 | all eight, with `--guests` |
| `f47b1f79a` | 8, from 120,300,000 | the plain one, with no guests |

## Where the checkers were wrong

- *Counts* took the first subscriber to get a snapshot for the truth, also one that kept leaving and fell behind. Record 12015 was judged again by the one that got furthest.
- The Java check called six subscribers stalled because they had heard nothing for 45 s. Each time, all nodes or all replicas of a shard had been down or starting for about that long.
- *Doomed* first changed primary keys, which is not supported.
- The random views took one refusal of a replace for a fault. That query had rows in error, which [refuses a replace](../docs/guides/changing-views.md).
- The random views never got a prefilter. That needs about 2,000 new keys on one shard, so *rules* begins with a burst.

## Not covered

- The faults hit whatever was running, and only some were timed to a replace. None was timed to a build's step, an expiry or a moment within a close.
- No run showed that a round left the relays for being heavy, or that a spare answered a lookup. The loads only made those likely.
- The two late fixes of refusals need a write to be sent again at one moment. *Doomed* was not tried on a build without them, so its clean rows are weak evidence.
- Storms beyond a few thousand rows for a key, the pacing of builds and scans, and all speeds.
- Unsynced checkpoints and rosters, full disks, joins, drains and splits, upgrades with spares, and more than 12 nodes.
- Code after `b66244f66`, and any load near the bounds at which writes are held for a lagging owner.
- Connectors, backups, `dunlin chaos`, and the *promises* checker, whose set-up did not end in nine minutes.
