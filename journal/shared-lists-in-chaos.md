# Checking writers that share a key

`dunlin chaos` gave each key one writer, since its ledger must know the order of a key's writes. So it could not see a lost
update, and it had no transactions, keyless tables, `ALTER TABLE`, HTTP or Kafka. An outside check found losses in just those parts.

| option | verdict |
|---|---|
| Give the ledger's keys several writers | Not built. Writes of one epoch share a position, and the subscriber sees only the last, so a lost one would look overwritten |
| Shared counters | Not built. With unknown outcomes a total is only a range, in which a loss and a double count cancel |
| Search for a linear order of each key's writes | Not built. Each unknown write multiplies the search, and faults make many |
| Append numbers that are each sent once | Chosen. Every read names the writes that counted and their order, so the check is a pass over it. It also fits rows with no key |

The idea is that of the list-append workload in Kingsbury and Alvaro's Elle. All writers move to a new list every 2 s, which keeps rows short.

## What it found

On the nodes of `5bce8da`, two runs of 25 s showed a new write that was dropped under a used name, rows that counted twice when a
request was repeated after `ADD COLUMN`, writes that showed before `COMMIT` and after `ROLLBACK`, and a paused node's old writes.

The check of old writes first passed on those nodes. Busy clients nearly always had a write in flight when the node stopped, and so sent
it no new one. With clients that are mostly idle, 4 of 6 writes broke it.

A `SELECT *` that is prepared for one use fails with `0A000` if `ADD COLUMN` overtakes it. The readers of lists use simple queries, so chaos does not see that.
