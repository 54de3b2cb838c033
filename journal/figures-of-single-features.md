# Earlier figures of single features

Each section stood on its feature's page of the manual, until that kept only [today's figures](../docs/performance.md). They are of several earlier commits, and are kept as they were written.

## Interfaces and operators

Figures are from commit `786294bb`, beside the earlier release `5bce8da`, which ran in turns with it on one virtual machine with 8 AMD EPYC cores, 32 GiB and JDK 25. Three nodes and the client shared that machine and
its disk, with no TLS. All rows and answers were checked, and were right. Each command also had `--nodes 3 --cores-per-node 2 --memory-per-node 6g --seed 7`.

### Ways in and out

| way | what | a million payments: rows/s | for each CPU-second | rows/s, the earlier release | 10 payments: ms a call |
|---|---|---|---|---|---|
| `java-columns` | the Java client, with ready batches | 8,900,000 | 1,724,000 | 6,866,000 | 6 |
| `java-rows` | the Java client's `upsert` | 2,372,000 | 588,000 | 1,976,000 | 6 |
| `copy-csv` | `COPY FROM` | 2,179,000 | 758,000 | 2,684,000 | 5 |
| `copy-text` | | 2,478,000 | 800,000 | 2,557,000 | 5 |
| `copy-binary` | | 2,060,000 | 746,000 | 1,993,000 | 5 |
| `script-copy` | `COPY` in `dunlin sql -f` | 2,730,000 | 1,000,000 | 1,345,000 | 9 |
| `http-csv` | `POST`s of up to 100,000 rows | 1,659,000 | 610,000 | 1,885,000 | 5 |
| `http-json` | the same as JSON Lines | 1,365,000 | 685,000 | 817,000 | 6 |
| `insert-values` | `INSERT`s of 1,000 rows | 224,000 | 147,000 | 125,000 | 5 |
| `script-values` | those in `dunlin sql -f` | 164,000 | 139,000 | 126,000 | 8 |
| `batch` | a JDBC batch | 70,000 | 44,000 | 100,000 | 6 |
| `batch-one-by-one` | the same, with `batch_inserts = off` | 1,310 | 670 | 1,310 | 45 |
| `insert-single` | an `INSERT` for each row | 830 | 480 | 1,050 | 30 |
| `java-subscribe` | a snapshot in the Java client | 2,858,000 | 1,176,000 | 2,015,000 | 17 |
| `subscribe` | a snapshot by `COPY (SUBSCRIBE ...)` | 1,115,000 | 667,000 | 867,000 | 20 |
| `http-subscribe` | a snapshot as an event | 646,000 | 439,000 | 704,000 | 20 |
| `select` | `SELECT *` | 1,149,000 | 826,000 | 1,196,000 | 20 |
| `http-select` | `/v1/sql`, whose client decodes after the clock stops | 1,749,000 | 1,064,000 | 1,591,000 | 20 |
| `copy-to-csv` | `COPY TO` | 1,273,000 | 877,000 | 574,000 | 20 |
| `copy-to-text` | | 1,250,000 | 649,000 | 1,090,000 | 20 |
| `copy-to-binary` | | 1,813,000 | 980,000 | 1,843,000 | 20 |
| `script-copy-to` | `COPY TO` in `dunlin sql` | 1,271,000 | 775,000 | 1,175,000 | 20 |

```sh
./dunlin interfaces --rows 1000000
./dunlin interfaces --rows 10 --calls 200
```

The last column is of `b68216ba`, on another such machine. There, in a shorter run of three ways, a call took 6.3 to 7.1 ms, and 4.7 to 5.7 on the earlier release.
Single rounds were up to about half from these rates, so small differences mean nothing. CPU time is the nodes' alone. Reads that follow each other take one epoch each.

`COPY` of CSV has about a quarter of the rate of ready batches. The JDBC driver waits for a sync about every 255 rows. Over HTTP one thread reads each body, so send several at once.

`dunlin interfaces` makes the calls of each way one after another, on one connection and a new table with a primary key. Data is encoded before the clock
starts, and checked after it stops. A figure is the median of three rounds, after one to warm up. Calls of `insert-single` and `batch-one-by-one` stop at 200 rows in
all, those of `batch` at 200,000, and the other `INSERT`s at 50,000. `--ways` picks some, and `--connect` uses a running cluster, whose table `dunlin_interfaces` it replaces.

A payment has six columns: numbers, a status and a time. `--shape parcels` has a UUID, a float, prose that needs quotes, and NULLs.

### Operators

Events for each CPU-second of the three nodes, at 200,000 events/s. That includes the tables, their logs and their checkpoints, which is
nearly all that `filtered` costs. Each is one run of 4 s, in the second round, so a single row may be far off.

| query | 100 keys | the earlier release | a million keys | the earlier release |
|---|---|---|---|---|
| `filtered` | 177,000 | 164,000 | 223,000 | 137,000 |
| `projected` | 116,000 | 95,000 | 135,000 | 126,000 |
| `inner_join` | 143,000 | 91,000 | 152,000 | 129,000 |
| `left_join` | 127,000 | 102,000 | 150,000 | 113,000 |
| `full_join` | 118,000 | 103,000 | 153,000 | 114,000 |
| `semi_join` | 122,000 | 95,000 | 151,000 | 113,000 |
| `anti_join` | 117,000 | 118,000 | 153,000 | 125,000 |
| `not_in` | 138,000 | 113,000 | 143,000 | 132,000 |
| `band_join` | 102,000 | 82,000 | 103,000 | 111,000 |
| `sums` | 156,000 | 171,000 | 129,000 | 153,000 |
| `extremes` | 115,000 | 81,000 | 115,000 | 138,000 |
| `count_distinct` | 83,000 | 146,000 | 138,000 | 141,000 |
| `median` | 137,000 | 116,000 | 117,000 | 126,000 |
| `distinct_rows` | 139,000 | 161,000 | 181,000 | 136,000 |
| `union_rows` | 158,000 | 157,000 | 197,000 | 148,000 |
| `intersect_rows` | 161,000 | 120,000 | 177,000 | 132,000 |
| `except_all` | 124,000 | 131,000 | 143,000 | 105,000 |
| `top_overall` | 131,000 | 140,000 | 132,000 | 108,000 |
| `top_by_key` | 132,000 | 123,000 | 106,000 | 118,000 |
| `tumbling` | 168,000 | 163,000 | 156,000 | 140,000 |
| `hopping_5` | 123,000 | 157,000 | 77,000 | 66,000 |
| `hopping_60` | 111,000 | 107,000 | see below | see below |
| `sessions` | 97,000 | 97,000 | 104,000 | 115,000 |
| `previous_row` | 119,000 | 104,000 | 137,000 | 113,000 |
| `running_sum` | 138,000 | 117,000 | 131,000 | 118,000 |
| `trailing_sum` | 125,000 | 101,000 | 138,000 | 119,000 |

```sh
./dunlin operators --rate 200000 --keys 100 --warm-up 1s --for 4s --rounds 2
./dunlin operators hopping_60 --rate 200000 --keys 1000000 --warm-up 1s --for 4s
```

For a million keys, name every query but `hopping_60`. **`HOP` over keys that seldom repeat is slow:** each event changes one result for each window.
On the other machine, `hopping_60` over a million keys made 4,300 events for each CPU-second, in one round at `b68216ba`. The cluster was
overloaded, and took 32 s over the 4 s of events. The answers were right.

`dunlin operators [QUERY...]` runs one view at a time, with a subscriber, at a fixed rate. Of 100 events, 80 to 85 are new trips of a taxi firm, 10 rate a trip, 4 correct
one, 1 deletes one, and up to 5 add a rider. Rows are grouped and joined by rider or by trip. `--keys` is the number of riders, and a hundredth of them take a tenth of the trips.
Events are a millisecond apart in their own time. DuckDB checks the subscriber's count of rows, and up to about 200,000 rows of the view. `--beside FILE` runs more views at the same time,
such as those that `bench/trips/make_trip_queries.py` prints. Two in fifteen of them have a subscriber, and the first 50 are checked. The queries are in
`bench/src/main/resources/dev/dunlin/bench/operators`. Windows has the cost of operators with no table, network or disk.

## Windows

One view with a subscriber on one shard, with no network or disk. A payment comes every 10 ms, for a random key. Each cell has
the thousands of rows for each CPU-second, in epochs of 500, and then the time for an epoch with one correction.

| query | 20,000 rows, 100 keys | 2 million rows, 100,000 keys | 300,000 rows, one key |
|---|---|---|---|
| `lag` | 175; 426 µs | 287; 45 µs | 563; 148 µs |
| `count`, `sum` and `max` over a trailing 10 minutes | 195; 517 µs | 306; 32 µs | 111; 629 ms, to revise 55,000 rows |
| running `sum` | 282; 382 µs | 236; 46 µs | 452; 574 ms, to revise 153,000 rows |
| running `max` | 345; 129 µs | 173; 35 µs | 319; 162 µs |
| `TUMBLE` by minute | 1,281; 82 µs | 2,627; 19 µs | 9,561; 31 µs |
| `TUMBLE` by day in New York | 473; 82 µs | 895; 24 µs | 1,485; 27 µs |
| `HOP` of an hour by minute | 73; 389 µs | 37; 227 µs, over 200,000 rows | 1,294; 235 µs |
| `SESSION` | 265; 215 µs | 160; 64 µs | 407; 191 µs |
| self-join within a second | 182; 425 µs | 188; 90 µs | 52; 187 µs |
| median | 499; 132 µs | 267; 30 µs | 398; 45 µs |

These are single runs of `TimeBenchmark ROWS KEYS NAME...`, in the tests of `dataflow`, on an AMD EPYC that other work kept fully
busy. They count the thread's own CPU time, with the encoding of checkpoints, and so leave out the collector's threads.

## Aggregates

Thousands of rows for each CPU-second, by the method in windows, with 1.5 million rows. These are at `3d3f9df2`, from the second of two rounds in one process.

| query | 100 keys | 100,000 keys |
|---|---|---|
| `count` and `sum` | 7,428 | 3,684 |
| `sum` of floats | 2,190 | 717 |
| `max` | 4,144 | 2,896 |
| `count(DISTINCT)` | 2,784 | 2,465 |
| the top 10 of each key | 4,208 | 505 |
| the latest row of each key | 1,299 | 740 |
| rows kept as they are | 4,683 | 9,020 |

## Joins

Single runs on three nodes of one core each, which shared four cores with the generator on a machine that other work kept oversubscribed. Answers were checked.

| run | result |
|---|---|
| `storm` over a million cards, with 300 views and 20,000 events/s | p99 175 ms in untouched views and 190 ms in the others. A card with 20,000 payments took at most 254 ms |

```sh
./dunlin bench --count 300 --scenario storm --cards 1000000 --history 1000000 --fleet-payments 20000 --rate 20000 --for 35s --seed 9 --nodes 3 --cores-per-node 1
```

## The plan alone

The plan alone, in one thread, under the full set of `make_queries.py --seed 60417`. It has the operators, their stores and the merges, but no log, tables or links. Each shard has 100,000 cards,
40,000 payments of history and 1,250 rows in an epoch, and 2% of the rows revise others.

| for each payment | CPU | rows sent | garbage | stored, before merges |
|---|---|---|---|---|
| on a shared core of a busy machine | 10.4 µs | 13.3 | 10.5 kB | 87 B |

That is `FlowBenchmark QUERIES 3000 4 3000000` with `-Dcards=100000 -Dhistory=40000`, from the tests of `server/cli`. It also lists what each row is for.
`-Drows` and `-Depochs` set the rows in an epoch and the epochs in a second, and `-DfollowAll=true` follows every view.

A query change compiles only what it changes. On three nodes of one core, with a trickle of single inserts, these are the medians of 100 statements through psycopg2, in one run at `fb6c14e5`:

| views of the bespoke set | create | replace | drop |
|---|---|---|---|
| 30 | 30 ms | 26 ms | 17 ms |
| 3,000 | 23 ms | 27 ms | 26 ms |

`EventCostTest` holds the counts at a smaller scale. The journal has [other ways to route](rows-or-partials.md), [which rows stay and why](one-row-for-each-key.md), and [what thresholds gain](thresholds.md).

## Backfills

Five nodes of one core each, on one machine of 32 cores that other work kept oversubscribed. One run each, of 45 to 60 s, with
the answers checked. Each view that is added or replaced needs state of its own. The waits are those of the other views.

| views | stored payments | events/s | slowest create or replace | p99 freshness |
|---|---|---|---|---|
| the first 60 of the full set | 10 million | 5,000 | 1.0 s | 102 ms |
| all 3,000 | 1 million | 10,000 | 1.1 s | 170 ms |
| three light ones | 60 million | 50,000 | 3.9 s | 92 ms, and 58 ms with no builds |

```sh
./dunlin bench --scenario churn --kill-every 0 --cores-per-node 1 --for 60s \
  --count 60 --history 10000000 --cards 1000000 --rate 5000 --change-every 4s
# or: --set full --history 1000000 --cards 200000 --rate 10000 --change-every 3s
# or: --queries bench/tollgate/light.sql --history 60000000 --cards 100000 --rate 50000 --change-every 10s
```

On an idle cluster with the 3,000 views, five views over a small table were each live in 13 to 78 ms, by psql's `\timing`.

Loading the 3,000 over empty tables with `dunlin sql -f` took 6.9 s. That is one run at commit 7024c58, on five idle virtual machines
of 6 AMD EPYC cores, with TLS. Sent [one at a time](many-views-at-once.md), as `psql -f` does, each waits for two epochs.

## Hot keys

All are single runs with the answers checked, at full scale unless said, and with the benchmark's method. Each node had a virtual machine of
4 AMD EPYC cores and 16 GiB, and the generator another. Links had TLS, and went through tunnels that took up to a tenth of those cores. The machines differed in
speed: with no hot-root load, the busiest of five used 1.2 to 1.6 times the median CPU.

### Hot roots

14 nodes, at commit `8196aab`, with 1,500,000 events/s. One merchant makes 500,000 of them, and another takes over every minute. `hot.sql` is the core set,
and `min`, `max`, `count(DISTINCT)` and a join, all by merchant.

| queries | heap | seed | busiest node over the median | freshness p50, p99, max (ms) | refused |
|---|---|---|---|---|---|
| core | touched at start | 31 | **1.29** | 65, **198**, 389 | none |
| `hot.sql` | touched at start | 29 | **1.37** | 271, **1,020**, 1,539 | none |
| core | growing | 23 | 1.20 | 90, 2,072, 3,148 | 0.24% |
| `hot.sql` | growing | 27 | 1.62 | ended early, 10 s behind | 30% |

A second run of the last kind was stopped 2 to 3 s behind. There one machine spent over half its time in the kernel, while its host backed a growing heap.
"Touched at start" is `-Xms10g -Xmx10g -XX:+AlwaysPreTouch`, as a deployment should have. "Growing" is `-Xms32m`. The default,
which has its full size from the start and is touched as it fills, was not measured here.

```sh
./dunlin bench --connect NODES --set core --scenario hot-root --rate 1500000 --ramp 5s --warm-up 8s --p99 1s --seed 31
./dunlin bench --connect NODES --queries bench/tollgate/hot.sql --scenario hot-root --rate 1500000 --ramp 10s --warm-up 10s --p99 1s --seed 29
```

In `drift`, on 12 nodes of one core on one busy machine, the join was spread by the time that the merchant had 10% of all events, `min` and `max` by 13%, and
`count(DISTINCT)` by 24%. At 35% the busiest node used 1.18 times the median CPU, and 1.15 times in a build that spreads nothing. So that rate shows only that the key is found.

```sh
./dunlin bench --connect NODES --queries bench/tollgate/hot.sql --scenario drift --cards 1000000 --history 0 --rate 40000 --warm-up 120s --for 30s --seed 26
```

### Storms

5 nodes with touched heaps, at commit `4330054a`, with all 3,000 views and 280,000 events/s, which is 70% of what the fastest set of machines sustained. Both runs were on the same machines, and nothing was refused. Times are in ms.

| scenario | p50 and p99 of new events, untouched views | touched views | one card to its last result: p50, max | twenty cards and a merchant: max | CPU for an event |
|---|---|---|---|---|---|
| `steady` | 188, 598 | 175, 534 | | | 38 µs |
| `storm` | 439, **1,009** | 402, **1,120** | 620, 1,122 | 1,543 | 44 µs |

So storms raised the untouched views' p99 1.7 times, where the goal is 1.25, and the others' passed the goal of 1 s. The busiest machine then used 3.7 of its 4 cores.

```sh
./dunlin bench --connect NODES --queries full.sql --scenario storm --rate 280000 --ramp 30s --warm-up 30s --seed 9403    # and steady, with seed 9402
```

### Builds and switches

5 nodes with touched heaps, at commit `8196aab`, with a million cards.

| | events/s | cores busy, of 20 | time to live | freshness |
|---|---|---|---|---|
| three light views, of which one at a time is built again over 100 to 170 million payments | 800,000 | 4 | up to 4.0 s | p99 110 ms during builds, and 79 ms between them, by `--trace` |
| the core set over 5 to 10 million payments, with four replaces of views that have subscribers | 100,000 | 3.5 | up to 0.9 s | p99 106 ms, max 228 ms |

```sh
./dunlin bench --connect NODES --scenario churn --kill-every 0 --cards 1000000 \
  --queries bench/tollgate/light.sql --history 100000000 --rate 800000 --change-every 35s --warm-up 10s --for 80s --seed 25
# or: --set core --rate 100000 --change-every 4s --warm-up 8s --for 45s --seed 30
```

## Small heaps

With the page cache limited too, a cluster is several times slower. One run had five machines of 4 cores, the full set, nodes of 2 GiB with `-Xmx1400m`, and 40 GB of files, which is nearly four times their memory.
At 80,000 events/s its p99 was 1,444 ms over 120 s and rising, and 0.2% of the inputs were refused, so that rate was not sustained. An event took 147 µs, and the answers were right.
The options of `dunlin bench` were `--set full --rate 80000 --history 80000000 --for 120s --ramp 20s --warm-up 20s --seed 327`.

Each row below is one run on three nodes of one core, which shared four cores of a busy machine with the generator. There were 200,000 cards, and the answers were right.
The page cache was not limited, so these show what the heap needs, and not what a slow disk costs.

| heap | state | result |
|---|---|---|
| 128 MB | 25 million payments under the core set: 1.8 GB of files on each node, which is 14 times its heap | They were loaded at 110,000 a second, with resident memory under 300 MB. Then 30,000 events/s for 60 s had a p99 of 165 ms. No higher rate was tried |
| 2 GB | the full set, with as many payments expiring as arriving | 12,000 events/s for 270 s, with a p99 of at most 400 ms in each minute of expiry. A node's files stayed between 270 and 410 MB |

```sh
./dunlin bench --nodes 3 --cores-per-node 1 --memory-per-node 128m --keep-changes 1m --cards 200000 --history 25000000 --rate 30000 --for 60s --warm-up 10s --seed 43
./dunlin bench --nodes 3 --cores-per-node 1 --memory-per-node 2g --keep-changes 1m --remember-writes 1m --set full --cards 200000 --history 0 --retention 60s --rate 12000 --for 270s --warm-up 10s --seed 44
```

## Meters and costly statements

The meters took 0.4 to 0.9% of each node's CPU time. That is the share of async-profiler's samples in their code, in one run on five virtual machines of 4 cores, with all 3,000 views
at 400,000 events/s.

The rest is from three node processes of one core each, on three cores that other work also used. Other clients wrote, read and subscribed to a table and a view of their own.

| what | result |
|---|---|
| 113 statements of the generator, over 60,000 rows with heaps of 512 MB | No node died. The others waited over 2 s for three of them, and 2.2 s at most |
| the worst known: a view of 900 columns of `md5` | The others waited 3.5 s |
| a slow `SELECT`, from a cancel, a time-out, a lost client or a `DROP` until the nodes are idle | 0.1 to 0.9 s |
| a `DROP` of a view in a correction that would take 8 s | returned in 0.7 and 2.4 s, in two runs |

## Kafka

`mvn -pl testing/connectors -am test -Dtest=KafkaSpeed -Dsurefire.failIfNoSpecifiedTests=false` starts one broker and three nodes of 2 cores and 2 GB.
Rows have five columns, topics six partitions, and the counts are checked. These are from one run on a 32-core machine that other work kept busy.

| | records | records/s: first pass, second | the nodes' CPU for each, in the second |
|---|---|---|---|
| source, JSON | 2,000,000 | 316,000, 1,049,000 | 5.1 µs |
| source, Debezium with schemas | 1,000,000 | 391,000, 524,000 | 6.8 µs |
| sink, a snapshot | 2,000,000 | 308,000, 409,000 | 8.7 µs |

One row at a time reaches a sink's consumer in 24 ms from an `INSERT` (p99 46 ms), and in 26 ms from a source's producer (p99 45 ms), over 300 rows.
A sink has one writer, so more nodes do not make it faster.

[The journal](kafka-exactly-once.md) says why each record counts once.

A record of five columns takes a source about 19 µs of CPU, against 7 µs as JSON. A sink takes about 8 µs either way. That is one run of `KafkaSpeed`, on 4 cores of a busy machine.

## PostgreSQL subscriptions

One run of `SubscriptionSpeed`, with PostgreSQL 15, three nodes and the client all on 4 cores of a busy machine. Each transaction inserts 100 rows of five columns, under one view that counts them.

| | |
|---|---|
| from a transaction's start to the view, at 200,000 rows/s for 10 s | 103 ms at the median, and 262 ms at p99 |
| catching up on a million rows, three times | 149,000 to 237,000 rows/s |
| the first copy of a million rows | 62,000 rows/s |

Updates that leave out a large value are slower, since the stored row must be read. That is not measured.

## Idle nodes

`./dunlin cluster start --nodes 200 --cores-per-node 1 --memory-per-node 512m --credentials C`, at `b231d7c1`, on one machine of 32 cores that was busy with other work. The command took 111 s.
These are from 30 s within the two minutes after it:

| | median | most | goal |
|---|---|---|---|
| resident memory | 198 MB | 261 MB | 200 MB |
| share of a core | 3.6% | 8.2% | 2% |

About 1.1% was the JVM's compiler, and 1.9% the event loop.

## Counts, from the simulator

One shard a node, the default grid, and one grouping view with a subscriber, at `6c61a3a7`. A write has four rows for each node. A message counts for its sender and its receiver.
Each cell has the mean and the most of any node. `GrowthTest` holds the growth from 36 to 144 nodes in CI.

```sh
mvn -pl testing/sim -am test -Dtest='GrowthTest#prints*' -Dsurefire.failIfNoSpecifiedTests=false -Dgrowth.nodes=1000   # 3,000 need a heap of over 20 GB
```

| nodes | hops | for each | links | messages | kB |
|---|---|---|---|---|---|
| 100 | 2 | epoch with a write | 31, 34 | 142, 330 | 4.7, 13 |
| 1,000 | 3 | | 42, 43 | 195, 1,817 | 9.8, 84 |
| 3,000 | 3 | | 56, 61 | 285, 6,162 | 23, 291 |
| 100 | 2 | roster after a kill | 24, 32 | 276, 593 | 16, 73 |
| 1,000 | 3 | | 44, 61 | 522, 3,009 | 157, 1,745 |
| 3,000 | 3 | | 57, 83 | 739, 7,814 | 482, 8,573 |

The busiest node of an epoch is the write's gateway, which hears from every shard. That of a roster hears from every member, and pongs carry a byte for each. Nothing grows faster than the number of nodes.

Among 216 simulated nodes that all take writes, with no views, an epoch costs a node 52 messages sent, 1.2 input records and 2 syncs. `EpochCostTest` holds those counts.
