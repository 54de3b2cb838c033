# Incremental backups that the nodes write

[The first backup](online-backup.md) decoded every row, and passed it through one process. At 3 million rows a second, the 32 billion payments of six hours take three hours, each time.
The goals were a second backup that moves at most 25% of the bytes after 10% of new data, a speed that grows with the nodes, and a p99 that rises by at most a quarter.

## What is sent

Only the design in bold was built. The others were weighed by reading.

| design | verdict |
|---|---|
| Rows, in files by event time and hash, each skipped if its checksum is known | All replicas give the same files. But one revision spoils a file, so corrections that are spread over history send everything, and so does a table with no event time. Every backup decodes every row |
| The difference from the last backup | A node would need the last backup's rows: a download of everything, or twice the disk, which a restart loses |
| The deltas since the last backup's epoch | Merges cross that epoch, unless a stored pin forbids it for an hour. And epochs do not name their contents after a volume has been put back |
| Whole segment files | They hold every view's state |
| **The tables' runs of each segment, in files of 4 MiB that are skipped by checksum** | Nothing is decoded, and any pattern of writes costs what it has added to the tree |

The first entry had ruled segments out, because they restore only into the same ring and tie a backup to the state's format. Neither holds any longer. Later releases must read today's stores anyway, and the code that made blocks of them just moved from the backup to the restore.

The price: rows that a merge has rewritten are sent again, deleted rows stay in a backup until a merge removes them, and a backup cannot count its rows. Replicas merge by themselves, so the next backup asks the same node for a shard, and sends all of it if that node is gone.

Copying bytes could have copied a flipped bit, which the decoder used to find. So a read goes through the pages' checksums, as a merge's copy does.

## Who sends it

A *job* saves one segment, checks one shard's files, or loads them. The same class runs in the command or on a node. The command stays the default, since a folder need not be shared and nodes need not reach S3.
Trying the nodes first and falling back was weighed. But an outage of S3 looks like a node that cannot reach it, and the keys would go to the nodes unasked. A node first reads the backup's claim, so a folder that is not really shared gets an error, and no files.

A restore reads the segments where they lie, through a cache of 128 stretches. Downloading them first would need disk for whole shards on the command's machine.

A hold used to be renewed by asking for it again. A restarted node would then open other segments under the same numbers, which did no harm while reads gave rows. A renewal now never opens anything.

## Pruning

| design | verdict |
|---|---|
| Files named by checksum alone, and a lock between backups and prunes | A prune that dies leaves its lock, and stops the hourly backup. Breaking the lock by age is unsafe if it was only paused |
| Delete only files that have been unused for a day | It rests on clocks, and on no backup taking that long |
| **A file's name has the number of the backup that sent it, and a backup reuses only its base's files** | A file that no kept manifest names can never be wanted again, so even a prune that wakes a week late deletes nothing that matters |

An interrupted backup's files are not reused, which the first design would have allowed.
`PruningTest` lets backups and prunes cut into each other before any request, or die there. It failed when any of three rules was taken out. A fourth, to list again after the claim, needed a scripted case.

## Measured

Three nodes of one core had 20 million payments under 3,000 views, and 5.4 GB of folders. They shared four cores of a busy machine, and the place was a local folder. Each row is one backup at rest, whose time includes the wait for a checkpoint.

| backup | its size | sent | time |
|---|---|---|---|
| the first, by the nodes | 462 MB | 462 MB | 3.1 s |
| the first, by the command | 464 MB | 464 MB | 3.5 s |
| with nothing new | 462 MB | 0 | 2.5 s |
| after 2 million more payments | 505 MB | 50 MB, 10% | 2.7 s |
| after another 2 million | 549 MB | 85 MB, 16% | 2.7 s |
| after another 2 million | 592 MB | 43 MB, 7% | 2.7 s |

The second of those three met a merge. A merge of a shard's oldest segments would send all of that shard again, so 25% is usual and not a bound.
After a prune, four nodes restored the last backup's tables in 56 s, with equal counts and sums.

Under load, on the same cores: `bench/maintenance/backup.py --payments 10000000 --cards 200000 --rate 4000 --seconds 110 --quiet 7 --nodes 3 --cores-per-node 1 --heap-mb 2000 --seed 7207 --full`. That one run took seven full backups of about 240 MB by the nodes, in 4.2 to 6.6 s each.

| writes that were due | p50 | p99 |
|---|---|---|
| between backups | 91 ms | 206 ms |
| during a backup, or in the second after it | 107 ms | 250 ms |

That is 21% more. But those spans include the command's start and its wait for a checkpoint, so a backup that sends for minutes may cost more. Jobs are not paced, beyond one at a time for each 8 cores of a node.
The run's last comparison of sums timed out behind the restored views' backfill.

### Incremental backups under load

`bench/maintenance/backup.py --nodes 4 --cores-per-node 3 --heap-mb 9000 --payments 10000000 --cards 500000 --rate 40000 --seconds 170 --quiet 22 --views-seconds 1 --seed 8317` is one run with 3,000 views, on 13 cores. The machine's other cores ran a rolling upgrade, on the same disk.
The first backup sent 281 MB. Each of the next five came after 7 to 9% more bytes, and sent 10 to 12% of its size. The restored payments were equal.

| writes that were due | p50 | p99 |
|---|---|---|
| between backups | 48 ms | 212 ms |
| during a backup, or in the second after it | 52 ms | 132 ms |

A backup makes nothing faster, so the noise of that run is larger than its cost.

### By the number of nodes

`bench/maintenance/backup_scaling.py --payments 40000000 --cards 1000000 --seed 8329` loads the same payments into each cluster, on one quiet machine of 32 cores. The place is a folder in memory, so that it is no limit. Each cell has four full backups in a row, and the first is slow while the JVMs compile.

| nodes | MB/s by the nodes | MB/s by the command |
|---|---|---|
| 3 | 350, 469, 545, 550 | 336, 348, 437, 445 |
| 6 | 541, 860, 1,260, 1,163 | 610, 684, 730, 792 |
| 12 | 652, 1,765, 1,568, 1,523 | the run's time was up |

Four times the nodes give about three times the speed. A backup by twelve takes under a second, so its fixed steps weigh more there. The command does well over loopback, and has one machine's network in real use. No run had S3, or more than one machine.
