# Whole transactions from Debezium

**Problem.** A batch ended wherever its poll did, and each shard saved its rows in a version of its own. So versions had [parts of transactions](bugs/debezium-tears-transactions.md).

**Design.** A batch of a topic with one partition ends only where a transaction does. A wave has whole transactions, and goes as a guarded write, which commits on all shards or none. No stored record or protocol changes.

| how to find an end | verdict |
|---|---|
| The next event has another transaction id | Built. It is all that a reader needs while it is behind |
| The last event's `data_collection_order` equals its table's count in the `END` record | Built, for a reader that has caught up. It finds its place in the transaction topic by timestamp, so it saves no offset for that |
| A second with no event | A guess. It is used only with no metadata, where tearing has been accepted |

We first sought 5 s before the transaction's last event. A test whose `END` had an earlier timestamp then stalled for good, so the search now starts from its first event.

**Repeats.** A killed connector sends a stretch again, from the middle of a transaction too. PostgreSQL's `source.sequence` shows such events, and they are joined into one transaction that ends with the newest one known.
A reader that starts just after a tombstone does not know the newest one, and other databases have no such field. Their rows then pass through earlier values.

**Stalls.** A stall saves none of its transaction. With two bad corrections in one, `skip_corrections` would have gone back and forth, so it also covers its transaction's earlier records.

**Cost**, not measured. Each event is parsed twice. A wave with a transaction of several events takes a commit's round trips, and no batch is gathered meanwhile. With no metadata, a quiet table's last transaction shows 1 s later.

## Left

- **Several tables or partitions.** Their readers are on different nodes. One reader would have to merge them in the transaction topic's order, and commit rows of several sources at once. That was not tried.
- **A transaction beyond a reader's memory, or with a truncate.** It needs a staged write that passes a source's places.

## What a tester found, and an unfinished attempt

An independent tester (a model) of this change found four bugs in it. They are among the [known issues](../docs/known-issues.md). The two stalls meet only sources without `unchecked = 'transactions'`, which earlier releases refused.

| bug | cause | what was tried |
|---|---|---|
| Busy sources tear each other's transactions | Memory that other readers hold counts as "too large" | Readers queue for the room, and all but the first read their transaction again |
| Repeats after a delete show in parts | A reader recalls only the last record, and a tombstone has no mark | Read back up to eight records |
| Many repeats stall a source | They are held as one transaction | Skip them |
| A delete and an insert of one key stall it, beside a column that the database lacks | The wave ends between them | Let a row after its key's delete rest on nothing |

None of it is merged. The tests of the first and third did not get their clusters started, and that of the fourth still failed.
