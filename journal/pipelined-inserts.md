# Pipelined INSERTs

**Problem.** A JDBC batch or psycopg's `executemany` sends single-row `INSERT`s without waiting. Run one at a time, each
pays a round of fsync on three nodes: 950 rows/s. It is what most users try first.

**Holding them.** A single-row `INSERT` answers `INSERT 0 1`, or `INSERT 0 0` if it skips a conflict, or fails. So its answer goes into the output
buffer at once, and the rows are saved as one write before the buffer is flushed, or before any message that an error should have
skipped. If the write is refused, nothing was saved, so its halves are tried in turn, and the buffer is cut back to
the statement that fails. The client sees what it would have seen anyway.

**Order.** The rows of one write go to their shards together, and shards may be an epoch apart. So a version could hold the second statement and
not the first, though a session's writes are promised to keep their order. For that reason holding was at first off by default.

| option | outcome |
|---|---|
| Weaken the promise for statements that are sent together. Argued | In PostgreSQL they are one transaction, so programs may rely on seeing no later row first |
| A write for each statement, without waiting. Argued | The same problem of order, and rows after a failed one are saved |
| Log the write in one shard, and spread it with that shard's word. Argued | The only one that is atomic through a failure. But every node would get every row, and each batch would wait for an epoch to close |
| The gateway keeps its own epoch open, and aims at the next. Argued | It needs a new answer, "logged but not applied", and again a close for each batch |
| During the trial that such a write has anyway, each shard promises to keep an epoch open. The gateway names the highest. **Chosen** | No extra round trip. An epoch may close later by one trial's time. An overdue epoch takes no more promises, so batches cannot keep it open |

A promise lives in memory, under one roster. After a failover the pieces that are sent again land later than the others. The positions in the answer show that, and the client
gets `40003` in place of a success that broke the order. So a failover can now fail a batch that it would only have delayed.

We thought that links in order made a repeated request impossible. The simulator's echoes found otherwise within 100 seeds: a late copy
made a promise that nobody released. So did a release that passed its request, in about 1% of seeds, and each stalled all epochs for 10 s. An owner now ignores a request
whose ticket is no higher than the last that it has seen from that gateway, in either kind of message.

**Binding.** With the sync shared, half of the session's time went to binding the statement again for each row. A cache would have to follow the catalog, the
settings and `now()`. But all of those but the catalog stand still while `INSERT`s are held, so the last one's plan is kept for just that long, and new values are put in its row.
Binding fell from 50% of the session's time to 18%.

**Measured** on 3 nodes with 2 cores each, on a 32-core machine that other work kept at a load of 20 to 70.

| client | rows/s |
|---|---|
| JDBC, one by one | 476 |
| JDBC, held in one epoch, bound for each row | 38,000 |
| JDBC, bound once: three runs | 45,600, 52,200 and 41,600 |
| psycopg 3 `executemany`: three runs | 74,600 to 78,000, with the client's own core 99% busy |

The aim was 100,000. The JDBC driver waits for the answers after about 255 statements, so it is bound by one trial and one sync for each 255 rows.
`psql -f` waits for each answer, and an answer means saved, so nothing here can help it.
