# An old record of another partition replaces a newer one

**How it showed.** Producers moved a key from partition 1 to partition 0, with no growth of the topic. Partition 1 lagged, so the old record was read last, and the row kept the old value with no sign.

**Cause.** Partitions are read side by side, and a shard applied whatever came last. [The scan of a backlog](source-reorders-a-grown-topic.md) looks only once.

**Fix.** A shard keeps an entry for each key's last record from a source: its partition, its timestamp and the version that saved it (`KeyOrder`). For a record of another partition:

| what is known | result |
|---|---|
| Both have revisions, and they differ | The table keeps the higher, as before |
| It reached Kafka after the other was saved | It wins, whatever its timestamp. The reader knows that from its look at the ends each second |
| Its timestamp is later | It wins |
| Its timestamp is earlier | It is left out |
| The timestamps are equal, and the values differ | The source stalls, and names the key (`PartitionOrder`) |

Every 10 s a reader notes a version and all partitions' ends. Once those ends are saved, the shards drop the entries up to that version, by a cutoff that needs no read. So the state grows with the lag, and not with the table. No calendar is involved.

A source with one partition, no primary key, or a `timestamp_column` for a revision does none of this. Nor does any other write. The others pay a lookup and a write for each key of a piece, which was not timed. Backups have the entries too.

**Tests.** `KeyOrderTest`, two cases in `GrowthTest`, and one in `BackupCasesTest`.

**What else was weighed.**

| option | why not |
|---|---|
| Store only the partition, and stall when a key comes from another | It stalls at harmless moves, days apart, and its entries can never go |
| Let timestamps always decide | A producer with a slow clock, or one that stamps event times, would lose corrections that are right today |
| Read all partitions in the order of their timestamps | One open transaction or idle partition would hold up all others |
| Have the shard refuse a piece with a tie | A later piece of the same write would pass the refused one's offsets |

## What is left

Timestamps were the only evidence for two records that were in Kafka at the same time. Such records [now stall the source](source-guesses-the-order-of-two-partitions.md#timestamps-no-longer-decide).
Rows that an earlier release saved have no entries, so let sources catch up before an upgrade.
