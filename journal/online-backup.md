# Backup while running, and restore into any cluster

The only backup was a copy of every folder, with all nodes stopped. It could be put back only at the same addresses, and copies of running folders lacked saved writes.
The new one had to be one version of every table, outlast a node's death, fill a cluster of another size, and survive a redesign of the state files.

Only the design in bold was built in each table. The others were ruled out from the code, and have no figures.

## Getting one version

| design | verdict |
|---|---|
| Copy the segments of a completed checkpoint, with a manifest | The first proposal, and the least work for a node. But it is the state files, holds every view's state, and restores only into the same ring |
| A long read at one version, as `COPY TO` does | A read keeps every later change in memory, and fails when that nears an eighth of the heap. Under load that is seconds. A change of owner starts it over, and tombstones and outcomes keep no past versions |
| Read pieces at different versions, and catch up from a subscription | Needs kept changes of every table, which costs the main job all the time, and still misses tombstones and outcomes |
| Log a pin, so that merges leave a checkpoint alone | Outlasts restarts too. But it needs a new stored record, and stops merges for as long as the backup runs |
| **Have every replica hold a checkpoint's files open, and read rows from those** | Files are immutable, and an open one outlasts its deletion. Nothing is logged, no worker is involved, and memory does not grow with time |

The price is that a hold ends with its process. So a backup fails if all three replicas of a shard restart while it runs, as in a rolling restart.

Large writes reach their tables over several versions. Saving their stages, and finishing them after the restore, would tie the format to how stages work. So the backup waits for a checkpoint with no committed stage, and asks new large writes to wait for it.
The catalog is that of the epoch *after* the checkpoint, since a commit's definitions govern one epoch after its rows.

## Who writes the files

Nodes could write to the place in parallel, as CockroachDB's do. Then each needs the credentials, a folder must be shared, and an administrator's statement makes nodes connect out.
Here the rows pass through the command. A payment takes about 23 bytes in a block, so a million rows a second are 23 MB/s, and the command does not decode them. That is the limit to revisit for very large clusters.

The AWS SDK looks for a region, credentials and, in one of its default modes, the instance's location at the cloud's metadata address. It is given all three and an empty profile, so instance roles do not work.

## Restoring

| design | verdict |
|---|---|
| SQL and `COPY`, as `pg_dump` does | Gives tables and users new ids, but a write's fingerprint has its table's id and its name its user's. It cannot set row ids or tombstones, and a restore that is cut off looks like a database |
| Write folders offline, and start nodes on them | Needs access to every machine, and knows the state files |
| Ordinary writes into hidden tables | A write that a stalled node sends after the end could replace a row that a user has changed since. Tombstones and names would need another way |
| **One logged command for all kinds of block, which adds what is missing, between two definitions** | A repeat changes nothing, so the command retries blindly, and a restore that was cut off is simply run again |

The hidden tables have no retention. With one, a row could expire and leave a tombstone, and a repeated block would then add it again beside that.

Adding the relations in several steps was planned first, since a request may have only 16 MiB. But an id below the highest that is not in the catalog counts as dropped, and a merge may then discard the store that a later step fills. So a call travels in parts, and the catalog is one definition. One row can be longer than a request too.

All files are read twice. A cluster that has begun one backup cannot take another, as their table ids collide, so damage must be found before the start.

## Names and positions in another ring

A shard knows a repeat by the places of its pieces, and a source's record by one position for the whole shard. Neither carries over to a shard that covers parts of several old ones.

| design | verdict |
|---|---|
| Leave them out | A retried `UPDATE` counts twice, and a source undoes later changes to the rows that it reads again |
| The lowest, or the highest, of the old shards' positions | The first repeats records, and the second loses some |
| Keep only each producer's highest sequence, and refuse all up to it | Safe and small, but no repeat gets its answer. It is used for the names that had been forgotten already |
| **Keep each with the range of its old shard, and judge each key by its hash** | Exact. It costs a restored source a comparison for each piece and partition, and other clusters one map lookup |

A write that the backup has only in part, which takes a batch that is not atomic, is refused where one new shard has both saved and unsaved rows of it.

## How many reads at once

The reads run on the merging threads, which have the lowest priority, so the first version sent two for each node at once. That priority was not enough.
These are of three nodes of one core, with the generator and the command on four cores in all: 11 million rows, 30 views and 10,000 events/s. Each row is four backups in one run, whose p99 between backups was 83 ms.

| threads, each of which reads and then writes | million rows/s | live p99 |
|---|---|---|
| 6 | 2.0 to 2.5 | 160 ms |
| 3 | 1.9 to 2.5 | 144 ms |
| 1 | 1.3 to 1.5 | 84 ms |

So a backup now has one read under way for each 8 cores of the cluster, and more threads that only write. On those four cores, that one read gave 1.4 to 1.6 million rows/s, and a p99 of 104 ms against 61.
On 32 cores it is three reads, and [the figures](figures-of-format-6.md#backup-and-restore) pass the goal of a million rows a second each way. The goal of a p99 within 1.5 times the usual was met in two runs of three.
The miss was not looked into. Its backup was also the slowest, and the p99 between backups varied from 185 to 538 ms among the runs. The next thing to try is to rest between reads while the node's epochs are late.

Loading 72 million rows took 17 s, but the 3,000 views over them were not built 233 s later. Over 175,000 rows, on four cores, they took 25 s. They go through the ordinary rebuild, in steps that are paced for a cluster with live work. That is now the limit of a restore.

## A wrong guess

The simulator's first check required that all replicas give the same rows for every store, and 4 of 24 seeds failed. Those stores belonged to dropped stages, which one replica had merged away and another had not. A backup never reads them, and the check now uses the same filter as the command.
