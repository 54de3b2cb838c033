# Following PostgreSQL directly

**Problem.** Debezium gives each table its own topic, so versions [hold parts of a transaction](debezium-checks.md#torn-transactions), and a rule over two tables fires in vain.
Logical replication sends transactions whole and in order. Only the chosen options below were built. The others were argued.

## Once, and whole

| option | |
|---|---|
| Marks on each shard, as for Kafka | Needs no commit, but a batch is atomic only for each key, which is the bug |
| A write id for each batch | A repeat must be cut as the first copy was, and shards forget outcomes |
| The position in the hidden table of progress | Its revision column lets a stale write pass in silence, and it has never been the target of a stage |
| **The position as a row of an ordinary table, which each commit compares and sets** | No new protocol. Stages, backups and restores take it along, and a second reader only fails |

Small transactions are folded by key in memory, and sent as plain puts with no read, while the next batch is collected. A batch that is too large, has a truncate, or needs a TOASTed value goes through
the workspace of SQL transactions, which spills to disk and stages. The stored value is taken under the old key, by a delete that returns its row.

The driver confirms nothing by itself. A keep-alive's position is saved before it is confirmed, since a slot that is past the saved position must always mean a gap. PostgreSQL would skip that gap with no error.
A reader ends the connection of the last one, or a frozen node would hold the slot for `wal_sender_timeout`.

## The snapshot

The statement makes the slot, and each try of the copy makes a temporary one for its snapshot. If readers made the real slot, one that was left behind could drop its successor's, or leave one after a `DROP`.
All tables go in one commit with the first position, so a refresh is the same code, and is the way on from almost every stall. Its price is a copy of all tables where one would do.

A rewrite or truncate just after the snapshot shows the table as empty to it. So the copy locks the tables, and compares their files with those that the snapshot sees.

## Changes with no event

The checks are those of Debezium's sources, but a finding stops all commits, and the baseline is committed with the rows.

- The catalog is ahead of the stream. After a `TRUNCATE` of a partitioned table it shows new files before the event has come, and a stall would keep that event from being read.
  So the reader goes on with no commit up to the WAL position of that look, and stalls only if no truncate has explained the files.
- The stream describes each partition before its first change. That shows one that was made, filled and dropped between two looks, or whose replica identity was changed and put back. Debezium's events cannot.

An independent tester (a model) then found tables that differed while the subscription ran. One case was ordinary: a partitioned table keeps an added column's default only in its partitions, and we read its own.
Most others were undone between two looks. Now the columns that the stream has described must be the first ones of the table, the oids of keys and types must stay, and a table that could have been unlogged must keep its file.
Two leave no trace at all, and are found by [looking up rows](bugs/subscription-misses-a-truncate-or-a-rename.md).

## Speed

The goal was 200,000 rows/s at a p99 of 500 ms. One run of `SubscriptionSpeed`, with no tuning. The database, three nodes and the client shared 4 cores, on a machine whose load average was 44 to 93.
The rows are narrow inserts, 100 to a transaction, and a client that polls the view every 5 ms times each transaction from when it was due.

| case | result |
|---|---|
| 50,000 rows/s for 10 s | p50 52 ms, p99 117 ms |
| 100,000 | p50 47 ms, p99 120 ms |
| 200,000 | p50 103 ms, p99 262 ms |
| a backlog of a million rows | 237,000, 202,000 and 149,000 rows/s, each with the reader's start |
| the copy of a million rows | 62,000 rows/s, on cold nodes |

The backlog's rates say that 200,000 is at the edge on these cores, and 10 s do not show that it lasts. Updates, TOASTed values and transactions of one row are not measured.
The copy reads each key, spills, stages and moves, though a new table needs none of that.

## Left to do

- A refresh of one table, and taking in a new table with no copy of the others. A copy in parallel, or one that resumes.
- Dropping a partition is routine for many, and now costs a refresh. Its bounds would say which rows to delete.
- Following a failover with PostgreSQL 17's synchronized slots. Any new timeline stalls.
- Adding a column by itself, row filters, several publications, tables with no key or with a retention, and types that Dunlin lacks.
- A single value is read whole, so one near the heap's size can end its node.
- The simulator has no subscriptions, and the console's page has no case in the browser's tests.
