# Short epochs for readers

## The problem

The slowest ways in were one-row `INSERT`s, at 200 to 300 a second, and JDBC batches, at 14,000 to 25,000 rows/s. The driver waits for its answers every 255 statements, so a batch's rate is that of one round.

Once the nodes were warm, a one-row `INSERT` took 1.4 ms, which is about a sync on three nodes. The worst case was one that nobody had timed: a batch of upserts in a transaction, as sinks and ORMs send.
It made 12,100 rows/s in every run, which is 21 ms for each round. Each round reads its keys at a version with every saved write, and so waits for the open epoch, which lasted at least 20 ms.
So did every `SELECT` of a client that sent one after another, on an idle cluster.

## Options

| option | verdict |
|---|---|
| Let upserts read an older version, as new rows may | Argued. Their commit would fail for writes that were saved before the statement, and plain queries would gain nothing |
| Skip a small commit's trial | Argued. It saves one of five round trips, and only outside a transaction |
| **An epoch that a reader waits for lasts twice as long as epochs take to finish** | Built |

The length is from 5 to 20 ms, so a heavy plan keeps its 20. An epoch that writes stream into keeps its own pace, and the multiple rises while any node is short of CPU.
Shards keep 1,000 past versions, which must span 5 s. Clusters of over 8 nodes are left alone: the first form covered them, and failed the simulator's bound on how the links of a read grow.

## Measured

One client and three nodes of one core shared four cores of a busy machine. These are the last three rounds of one warm cluster for each build. The least length was then 2 ms, and not 5, so a `SELECT` now takes a little longer.

| | before | after |
|---|---|---|
| `SELECT` by key, ms at p50 | 20.3, 20.3, 20.2 | 12.1, 4.6, 4.2 |
| a transaction of two `UPDATE`s, ms at p50 | 51, 49, 47 | 18, 14, 17 |
| a JDBC batch of upserts in a transaction, thousand rows/s | 12, 12, 12 | 20, 25, 37 |
| a JDBC batch of `INSERT`s with autocommit, thousand rows/s | 19, 17, 18 | 20, 26, 24 |
| one-row `INSERT`, ms at p50 | 1.7, 1.5, 1.4 | 1.3, 1.2, 1.1 |

The last two rows wait for no reader's epoch, so their gain is the machine's. The first runs on the new cluster gained nothing for upserts, probably because its compilers kept the cores busy.

**The cost** is that one busy reader keeps an idle cluster closing up to 200 epochs a second, where it closed 50. That CPU time was not measured.

**A batch with autocommit is no faster.** Each 255 rows are one commit, with a trial, a reservation, two syncs and a barrier. With `reWriteBatchedInserts=true` it made 45,000 to 63,000 rows/s, which the manual now says.
