# Commits, sources, unlike views and rare checkpoints

These are tries at the goals that [earlier work](cost-at-the-highest-rate.md#not-done) had left alone. **All stay missed:** the gains are of 5 to 10%, where 1.4 or 1.5 times was asked.
Unless it says otherwise, a run had three nodes, which shared four cores of a busy machine with their clients. So only figures of one row or run compare.

## Small commits

| `dunlin interfaces --rows 200000`, before the changes | thousand rows/s |
|---|---|
| the Java client, `COPY` and HTTP, in | 557 to 2,882 |
| all ways out | 429 to 1,208 |
| `INSERT`, 1,000 rows each | 69 |
| JDBC batch | 25 |
| `INSERT`, one row each | 0.3 |

The slow ways wait for one commit at a time. The JDBC driver makes one for each 255 rows, which took 10 ms. In a profile the sessions had 0.16 of the nodes' 1.06 cores, so parsing and binding are not the cause.

| option | result |
|---|---|
| No trial before a commit, an unsafe bound (`6cf2ac876`) | In turns of half a second, batches had 27,000 rows/s against 28,000. Dropped |
| No wait for further waves before a sync, in the same turns | 33,000, with far more noise than that. It would give up the shared syncs |
| **The wait ends once all of a node's logs have their part** | Kept. See below |
| A batch in one transaction, which is the client's choice | About 67,000, with no change |

Two clusters then ran side by side, and one client called them in turn for 80 s. These are the medians of the last three stretches of 10 s, in thousand rows/s.

| | before | after |
|---|---|---|
| JDBC batch | 21.4, 22.5, 24.1 | 24.2, 25.5, 26.6 |
| 1,000 rows each | 78, 84, 91 | 81, 93, 112 |
| one row each, which never had that wait | 0.36, 0.37, 0.44 | 0.39, 0.38, 0.46 |

The last row should not have changed and gained 5%, so the others gained 5 to 10%. All rates tripled while the code warmed up.

## Sources

`KafkaSpeed` ran twice, with 600,000 and 500,000 records. Each goes through the formats two times.

| thousand records/s | first time | second time |
|---|---|---|
| JSON | 35, 41 | 174, 208 |
| Avro | 50, 55 | 68, 94 |
| Debezium | 47, 49 | 56, 58 |

The fall to 21,000 did not recur. Cold code on full cores comes near it in any format, and even the second time the compiler had a quarter of the nodes' CPU time.
The readers had under a third, spread over many steps. An Avro record is written as JSON and parsed again, which is about 7% of all. Nothing was changed.

## Checkpoints every 30 s

This bounds [folding later](store-the-row-fold-later.md). Two clusters ran side by side under the full set, at 25,000 events/s, with epochs of 200 ms and heaps of 1.7 GB. Answers were not checked.

| µs for an event, without the compiler | second minute | third | fourth | fifth | sixth | mean |
|---|---|---|---|---|---|---|
| every 2 s | 50.8 | 51.5 | 53.3 | 59.0 | 64.8 | 55.8 |
| every 30 s | 47.2 | 53.2 | 46.0 | 52.5 | 52.5 | 50.3 |

That is 10%. **We had expected it from merges, but over half was in the workers,** from the fourth minute on.
In a like run with all views subscribed, standbys took 10 µs at that age, mostly to look up groups that their caches had lost. So the small heap is a likely cause, and standbys use only spare time.

No default changed. A replay, and the sent rows that every shard holds until a checkpoint, would grow fifteen times. Spares do not help, since a resting one, a second failure and a cold start all replay.

Those lookups searched a block by hashing single rows. A block that is asked for more than one in 32 of its rows now hashes all at once. In one thread, with keys of three columns:

| ns for a key, if one row in so many is wanted | 1,000 | 64 | 32 | 16 | 4 |
|---|---|---|---|---|---|
| before, two runs | 937, 987 | 678, 734 | 562, 678 | 513, 508 | 540, 633 |
| all are hashed once the searches have cost as much | 943, 1,012 | 927, 1,120 | 709, 825 | 473, 560 | 280, 295 |
| **the count of keys decides beforehand** | 1,037, 854 | 801, 734 | 599, 577 | 407, 372 | 261, 280 |

It was not timed on nodes, where those searches had 4% of that run.

## All views subscribed

At 25,000 events/s an event took 75 to 90 µs, and its profile was flat while the cluster kept up. When it fell behind, a fifth of the workers' time went into hashing bytes.
Long epochs had made versions too large to push, so subscribers fetched them in slices. Each slice read all 32 versions under its key, and each step of that scan hashed them again.

| ms to read one version of 2 MB, in one thread | from a memtable | from a file |
|---|---|---|
| before | 0.44 | 2.5 |
| a cell of bytes remembers its hash | 0.13 | 1.5 |
| and only the wanted versions are decoded | 0.13 | 1.2 |

That helps only a cluster that is behind. The highest rate was not searched for again.

## Unlike views

At 15,000 events/s, with epochs of 300 ms, an event took 156 µs under the profiler, of which about 45 are paid for each write. Conditions had 17, boxed cells about 12, and remainders 5.

| `FlowBenchmark`, one pair side by side | before | after | |
|---|---|---|---|
| Remainders by divisors up to 65,536 use doubles, in a loop that the compiler vectorizes | 72.4 | 68.3 | Kept. Garbage rose from 51 to 58 kB |
| Queries are rewritten so that most decimals have one scale, and so are longs | 83.0 | 77.3 | A bound. The planner may not do that, since `1.5` and `1.50` print differently |

By itself, a remainder's test went from 3.8 to 1.9 ns a row with AVX-512, and from 3.9 to 3.4 with AVX2. Neither row was run on nodes.
