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

## A wrong guess

The simulator's first check required that all replicas give the same rows for every store, and 4 of 24 seeds failed. Those stores belonged to dropped stages, which one replica had merged away and another had not. A backup never reads them, and the check now uses the same filter as the command.
