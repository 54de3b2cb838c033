# Whole transactions from Debezium

**Problem.** A batch ended wherever its poll did, and each shard saved its rows in a version of its own. So versions had [parts of transactions](bugs/debezium-tears-transactions.md).

**Design.** A batch of a topic with one partition ends only where a transaction does. A wave has whole transactions, and goes as a guarded write, which commits on all shards or none. No stored record or protocol changes.

| how to find an end | verdict |
|---|---|
| The next event has another transaction id | Built. It is all that a reader needs while it is behind |
| The last event's `data_collection_order` equals its table's count in the `END` record | Built, for a reader that has caught up. It finds its place in the transaction topic by timestamp, so it saves no offset for that |
| A second with no event | A guess. It is used only with no metadata, where tearing has been accepted |

We first sought 5 s before the transaction's last event. A test whose `END` had an earlier timestamp then stalled for good, so the search now starts from its first event.

**Repeats.** A killed connector sends a stretch again, from the middle of a transaction too. Applying those would take rows back to earlier values.

| what to do with them | verdict |
|---|---|
| Join them into one transaction, which ends with the newest one known | The first design. They outgrew the memory, and a new reader did not always know the newest. It remains for events that are not proven repeats |
| Skip those with an earlier place in the WAL, if the newest transaction then comes again | Written, and dropped as unsafe. If a broker refused one record and took later ones, the second sending has a new event with an earlier place |
| Save the newest place with the progress | Not built. It has the same flaw |
| Skip an event only if the topic has an equal one before it | Built, as `ResentEvents`. A second consumer walks the originals in step with the repeats. It needs no saved state, and no other database or snapshot can deceive it |

Only PostgreSQL's events have `source.sequence`, without which two equal events may both be true. Other databases' rows still pass through earlier values.
A fixer (a model) tried to skip any event that has an equal one before it, with the same transaction id and order. `repeats_of_other_databases_show` then passed. But if the first sending had a gap, as in 2 and then 1, 2, the row kept the value of 1 for good, so that was taken out again.
It would be safe to skip a stretch only once all of it has come again. That needs a look ahead, and was not built.

**Stalls.** A stall saves none of its transaction. With two bad corrections in one, `skip_corrections` would have gone back and forth, so it also covers its transaction's earlier records.

**Cost**, not measured. Each event is parsed twice. A wave with a transaction of several events takes a commit's round trips, and no batch is gathered meanwhile. With no metadata, a quiet table's last transaction shows 1 s later.

## Left

[Several tables and partitions](debezium-source-families.md) came later.

- **A transaction beyond a reader's memory, or with a truncate.** It needs a staged write that passes a source's places.

## What a tester found

An independent tester (a model) of this change found four bugs in it: [busy sources tore each other's transactions](bugs/sources-tear-each-others-transactions.md), repeats [showed after a delete](bugs/repeats-after-a-tombstone.md) and [outgrew the memory](bugs/repeats-outgrow-a-readers-memory.md), and [an added column stalled a source](bugs/added-column-stalls-a-reinsert.md).
