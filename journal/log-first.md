# Log first

## The problem

The [write route](write-route.md) sent an epoch's rows to their shards, which logged them and only then closed the epoch. So every close waited for the rows of every gateway, and only the owner that had received them could log them.
On [800 real nodes](where-the-time-goes.md), the last close came 110 ms after the last rows had arrived, and 399 ms after the first owner had begun. No other runner could have stood in for a slow owner there, since rows in flight were in no log.

Small clusters did not use the route at all. Each write cost a record and an answer on each shard, and a trial that sent all by the route had saved 2.4 of an event's 24.6 µs.

In the new design an owner logs its own gateways' writes with its close, in a `Forward` record. Any runner of that shard then sends them to their keys, and each shard judges them at the end of the epoch.

## What it gains

It has no more rounds in a row than before: the rows go beside the barrier, where the barrier used to go beside the first exchange. It removes one wait for the slowest node before the close, and it is what a takeover needs. By itself it does not shorten a quiet epoch.

In `LatenessTest`, a quiet cluster's median wait went from 31 to 34 ms, and the wait with an owner's slow link from 174 to 137. The first figures are from before the spares and the wide log, so they do not show this change alone.

Three nodes ran the 3 core queries for 25 s beside three of format 8's release, all on four cores that other work kept full. Each row is one run, with right answers. The build had this round's earlier changes too.

| events/s | build | events for a CPU-second | acknowledgment p50, ms | revision p50, p99, ms |
|---|---|---|---|---|
| 20,000 | format 8 | 13,121 | 82 | 168, 544 |
| 20,000 | log first | 14,376 | 115 | 151, 700 |
| 40,000 | format 8 | 26,349 | 108 | 207, 1,493 |
| 40,000 | log first | 26,733 | 1,182 | 1,242, 1,975 |

At 40,000 both began seconds behind, and only format 8 had caught up by the end. That may be the full cores, or a slower way out of an overload.

Later, five nodes of three cores ran the full set in a sandbox of their own, three times for each of the commits before and after it, with right answers.

| at 150,000 events/s | before | log first |
|---|---|---|
| events for a CPU-second | 16,788 to 17,078 | 17,169 to 17,329 |
| acknowledgment p50, ms | 17 to 20 | 31 to 38 |
| revision p50, ms | 58 to 99 | 101 to 115 |
| revision p99, ms | 183 to 376 | 188 to 306 |

So it saves 2%, and not the 10% of the trial. At 480,000 events/s, all three earlier runs refused writes while they were cold. With log first none did, and two sustained the rate. So a slower way out of an overload was not seen again.

## Large writes on one hop go directly again

Near [the highest rate](cost-at-the-highest-rate.md) of five nodes, acknowledgments took three times as long as in format 8. The route makes a write wait for its epoch, and a busy cluster has long epochs.
It gains two things: few records where writes have few rows for each shard, and rows that a spare can forward. A small cluster that gets large writes has a use for neither.
So on one hop and without guests, a write with over 8 rows for each shard now goes directly. Only that limit was tried, and only with the benchmark's writes, which are above it.

Two clusters of five nodes of three cores shared 32 cores that ran nothing else, one for each rate. The builds ran in turns, with the full set and right answers.

```sh
python3 bench/tollgate/make_queries.py --seed 91311 > q.sql
./dunlin bench --queries q.sql --seed 91313 --nodes 5 --cores-per-node 3 --memory-per-node 7g \
  --cards 2000000 --history 500000 --ramp 20s --warm-up 16s --for 16s --rate 440000
```

| three runs each, in ms | 180,000/s, route | directly | 440,000/s, route | directly |
|---|---|---|---|---|
| acknowledgment p50 | 44, 21, 23 | 19, 18, 18 | 109, 83, 90 | 28, 29, 28 |
| acknowledgment p99 | 220, 87, 127 | 63, 68, 55 | 396, 218, 209 | 122, 115, 122 |
| revision p50 | 113, 54, 64 | 62, 54, 57 | 189, 160, 162 | 152, 155, 146 |
| revision p99 | 389, 139, 171 | 167, 150, 165 | 651, 394, 352 | 378, 322, 377 |
| thousand events for a CPU-second | 19.8, 20.2, 20.9 | 19.7, 20.7, 20.7 | 37.1, 38.3, 38.4 | 39.3, 37.4, 40.0 |

The host was busier in the route's first run. Without that run, results are about 10 ms sooner at p50, and their p99 and the CPU time are level. We had expected 50 ms.

## Choices

Only the first way of each was built.

- **Every epoch has the round.** A request for it would have to be logged, since a replay must know which epochs to wait in. So an epoch with no bulk writes has one more round before its views, in the barrier's frames.
- **The rows are read from the log, and not sent by the worker.** The worker's way had resending and racing for free. But a new owner would have sent nothing until its replay had ended, and no shard could have ended an epoch meanwhile.
- **The rows are part of the step that closes an epoch.** So owners, spares and migration replicas cannot differ in where they apply them.
- **A shard logs what it declines.** Deciding that from its tables looked deterministic, but a half does not know the wide rows of the other half, and would have applied what its parent had sent back.
- **A record lists the ring.** Without that, a half replays only its own rows of a piece, and stores another outcome than the parent's checkpoint has.
- **The time travels with the rows.** Otherwise every shard would have to log it every second, in case rows came.
- **The majority is counted, with no bitmap.** Each guest has one host, so the hosts' counts add up. A host waits a sixth of an epoch at most for half of its guests. That delays only acknowledgments, and saves them a whole epoch.
- **On one hop, only streams may take the route.** A client that waits for each answer would wait ten times as long there. A producer with two writes unanswered on one node is not waiting.

## Wrong guesses

- The route seemed to keep the order of a session's writes as before. But a shard could no longer be kept from closing, so a routed write could pass a piece that had been given up. A gateway now sends nothing by the route until such a piece is answered.
- Epochs were paced by how many pieces a shard had logged. With the pieces gone, one gateway with a single write would have kept all epochs short. They are now paced by the rows of the last round.

## What it costs

- Spares get the rows as an exchange, where they used to read them from their own log. `EpochCostTest` had 76 messages for each node and epoch with spares, where its bound was 65. It has had 51 since spares [send only when their owner is late](terms-that-outlive-owners.md). With a shard on each node it has 51.5, as before.
- A replay needs rows from every log, which their owners read and send again.
- A write that its guest's host has logged lands in that epoch, even if the guest is voted out meanwhile.

## Checks

`testing/models/write_route_check.py` searched 7,150 states of forwarding and 96,400 of the majority. Each of eight shortcuts broke an invariant within 10 steps. Its models have one epoch with writes.

344 simulator seeds ran, from 100,620,000 on: 204 with `--streaming`, of which 104 had guests, 100 with the default workload, and 40 with `--expiring --guests`. They saved 59,000 writes by the route, and had 577 splits.
One failed, in the checker: it looked for a quorum of the first record with a write, where a repeat had put that write in two logs. It now takes any one record, and the seed passes.

Two more failures came with the rest of the tests. One was [an older bug](bugs/drop-leaves-disks-just-above-the-reserve.md#after-a-restart) in freeing kept changes.
The other was the checker again: a record that a split found uncommitted reached two keepers only under the halves' names, and it counted those as other records.
