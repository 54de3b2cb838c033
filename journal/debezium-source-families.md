# Debezium's transactions across tables and partitions

**Problem.** Each partition had its reader on some node, and saved its part of a transaction [by itself](bugs/debezium-tears-two-tables.md).

| option | verdict |
|---|---|
| One thread merges all topics in the transaction topic's order | Not built. Positions, stalls, checks and options are each of one source, so it would have been a second reader |
| Readers on several nodes stage their parts, and one commits them | Not built. It needs a new protocol and stored records |
| The readers stay as they are, run on one node, and meet in its memory | Built. A table's partitions and several tables are then one case |

**Design.** The sources of one topic prefix are a *family*, and the owner of one point of the ring runs a reader for each of their partitions.
A reader offers its batch as a list of transactions' parts. The `END` record says how many events each table has. Whoever finds all parts of its next transaction on offer saves them, and as many later ones as are complete, in one ordinary commit of guarded writes.

**Why it is safe.** The commit passes the places of all those partitions or of none. The meeting is never saved. After a restart, readers begin at their own last reports, which may differ, and the shards skip what they have passed.
So a reader does not wait for a part if the other partition is past that transaction, or if the shards have its own part already. Nor does it wait for a drained partition, if the transaction is older than either source's start.

**Why it ends.** A reader waits as long as those that it waits for get on. After 10 s in which none does, it stalls and tries again, or goes alone under `unchecked = 'transactions'`.
One that waits gives up its batch if another needs the memory. The barriers for new partitions and backlogs may stand within a transaction, so they are lifted once one has waited there for 1 s. The records' timestamps then order a moved key.

## What the first version got wrong

A real connector made about 70 transfers a second between two tables, with heaps of 256 MB, while Connect and then each node was killed. Two such clusters shared four cores. No read had a wrong total.
But with three partitions a table, the copy had reached only 6,524 of 20,951 units after two minutes. By our reading, each commit ended with the shortest offer, and six batches ended at six places. Readers also committed before their ends had been fetched.
Now a reader that is behind drops the rest of a half-saved batch and reads on from there, and a search waits for ends that are known to exist. The same run then had 19,004 of 19,596 and 22,033 of 22,287 in the two clusters. The changes were not measured apart, and each figure is of one run.

A transaction of 2,000 rows in each of six tables did not fit the memory. Its readers gave way to each other for over 40 s, and all showed as running. Now the fourth such turn stalls the source.

**Cost.** One node decodes all of a connector's events, with a thread and three clients for each partition, and each reader parses the whole transaction topic. A family has one joint commit under way at a time. A reader that is behind may decode a record twice. The highest rate was not measured.

## Left

- Transactions that share no partition are each whole, but may show in another order than the database's.
- Only PostgreSQL's events say which of two transactions is the later. With another database, a new source waits for the other topics to be drained, and repeats that begin within a transaction should stall it until parts are accepted. No other database was tried.
- A source that is behind at the upgrade stalls if Kafka has lost the other's last event (`older_source_waits_for_a_lost_event`). Earlier releases saved neither that event's transaction nor its time, so a part that was saved looks like one that has yet to come. To go on would tear the latter. No fix was tried.
- A connector that starts within a transaction kept its counts in a run with Debezium 3.7.1. In case another counts anew, an `END` with too low a count is believed only once the partitions have been drained 1 s after it.
