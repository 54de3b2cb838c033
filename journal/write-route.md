# The write route

Where every node of a large cluster takes input, a write has about one row for each shard. Each such piece had its own message on every hop, its own log record and its own answer.
The acknowledgment then waited for two barriers, to show a majority. [100 nodes with 100 writers](a-writer-for-each-node.md) saved 85,000 of 187,500 events/s.
Now an epoch's small writes share one round of the trees. [The manual](../docs/internals/write-route.md) has the protocol.

## What it gains

`EpochCostTest` simulates 216 nodes on three hops, each with a write of 19 rows every 40 ms. For each node and epoch:

| | rows | messages sent | input records | log syncs |
|---|---|---|---|---|
| piece by piece | 67 | 503 | 64 | 19.9 |
| on the route | 63 | 52 | 1.2 | 2.0 |

Six real nodes with 24 shards on two hops, each with a writer of 1,875 events/s, under the 3 core queries. They shared 4 cores with the generator, and had epochs of 150 ms and only the JVM's first compiler.
The two builds differed only in whether writes may take the route. They ran in turn for 15 s each, with right answers.

| | events for a CPU-second | acknowledgment p50 (ms) | revision p50, p99 (ms) |
|---|---|---|---|
| piece by piece | 3,188 | 297 | 216, 488 |
| | 3,072 | 292 | 204, 468 |
| on the route | 5,752 | 124 | 145, 261 |
| | 6,579 | 118 | 135, 247 |

One run of 36 nodes on two hops, under 3,000 queries of seed 73001 with 400 subscribers. It shared 32 cores with much other work.
It was made before epochs were paced by spare CPU, with the code cache and without TLS.

```sh
./dunlin cluster start --nodes 36 --shards-per-node 1 --cores-per-node 1 --memory-per-node 900m
./dunlin bench --connect ... --queries q.sql --writers 36 --cards 360000 --history 100000 --seed 73003 --rate 67500 --ramp 90s --warm-up 20s --for 30s
```

Nothing was refused, and the answers were right. Revisions took 230 ms at p50 and 507 at p99, and acknowledgments 161 at p50. **A node used 0.36 cores, and the goal is 0.2.**
100 nodes on one machine were not run. At this cost they would need 36 cores.

## Where a node's time then went

| threads | share | of which |
|---|---|---|
| event loop | 26% | epoll, receives and sends 10; the trees 6 |
| worker | 20% | the views 13; applying routed writes 1.3 |
| clients' sessions, their port, and the JVM's threads that wake them | 19% | checking the table's stamp 1.5; the JVM's threads 3.4 |
| compilers | 10% | |
| collector | 5% | |
| packers | 4% | |

So taking 100 writes a second from a client now costs more than carrying and applying them. Sessions waited on monitors, and waking a virtual thread from one takes two more threads.
They now wait on a semaphore and a latch, and check a stamp once for each catalog. Together that gave 7,412 events for a CPU-second against 6,865, in one run of four nodes each, side by side. The two were not measured apart.

## Choices

- **A barrier asks for the round.** The first design had a round before every close, which would add its hops to each epoch of a build or a read. A request counts only in a barrier of the present routing term, which all nodes get alike.
- **Outcomes have their own round.** The first design sent them with the barrier. But a write behind a prepared commit is judged only after that barrier, and barriers must not wait for a replay. It costs one message on each link.
- **A shard can send pieces back.** Otherwise one that replays would hold up every acknowledgment, and the checks for wide rows and staged keys would need a second form. It then pays the old price for each piece while it catches up.
- **A record means its pieces in order.** So repeats, splits and backups need nothing new, and a write may be repeated by the other path. Only runs of new pieces are applied together, and halving finds a piece that needs its own outcome.
- **Rows are counted both ways.** Silence would acknowledge a row that a bug had dropped. So the rows sent and the rows answered for must cancel in the second round.
- **A write that was given up holds back the next.** One sent by itself could pass it, after the same session was told "unknown".
- **Grids of one hop keep the old path,** since a write there need not wait for its epoch. The route was not tried on them, and may pay from about 16 nodes.
- **Rounds apart from epochs** were not built. They would acknowledge sooner, but need more syncs, and every shard would have to report its position.

## What it costs

An epoch with a round has two more messages on each link, and a lone write turns rounds on for a second. One stalled worker delays all routed acknowledgments, where it delayed only those with a row on its shard.

## Checks

The simulator's `--streaming` seeds 100,000,000 to 100,000,119 passed, with 39,973 writes saved by the route and 66 splits. So did 200 seeds from 100,073,000 at `299ba1ce`, with 73,721 and 150. Three shortcuts were built on purpose:

| shortcut | caught by |
|---|---|
| a shard answers before it has applied its record | `SAVED_MEANS_ON_THREE_DISKS`, in 4 of 4 seeds |
| an epoch closes without all gateways' rows | the engine's own check of the record's epoch, in 4 of 4 |
| silence counts after a new term | `SAVED_MEANS_ON_THREE_DISKS` and `REPEATS_GET_FIRST_POSITIONS`, in at least 3 of 8 |

`dunlin chaos` passed on 7 nodes with `--grid-width 2` (seed 73010, 5 faults) and with 3 (seed 73011, 7 faults). The first run's cores were overloaded, and its results were 29 s late at p99, against 0.9 s in the second.
No seed found [the one bug so far](bugs/routed-row-behind-the-horizon.md).

## What is left

- A shard still remembers one outcome for each piece, for a day. With pieces of one row that is 160 million rows at 1,875 events/s. Their disk and filters were not measured.
- Kafka's records, partial rows and writes that need a trial go piece by piece.
- Each write wakes the event loop, though it then only waits for its round.
