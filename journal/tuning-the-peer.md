# Tuning the peer

## The problem

A ratio to Flink means little unless Flink runs as well as its users would make it. Our first run of `spend_per_minute` gave 159,000 events
for each CPU-second of Flink. The goal had been set against 645,000, measured with no network or durable input. For the core set we had 45,000 against 37,000 to 42,000,
and for 300 queries 4,600 against 3,100 to 3,400. So only the single query was in doubt.

## What we tried

Each row is one run of 30 s after 20 s, at 400,000 events/s, with no checkpoints and a heap of 22 GiB, on one of two 8-core VMs. All answers were right.

| VM | Flink's settings | events per CPU-second | revision p99 (ms) |
|---|---|---|---|
| A | parallel collector, no mini-batches | 152,000 | 653 |
| A | parallel collector, mini-batches of at most 10,000 rows | 164,000 | 804 |
| A | G1, huge pages, mini-batches of 1 s | 186,000 | 1,494 |
| A | parallel collector on 2 threads, a young space of 8 GiB, promotion at once, huge pages, mini-batches of 1 s | **250,000** | 2,182 |
| B | parallel collector, mini-batches of 1 s | 126,000 | 2,015 |
| B | the same, with a young space of 8 GiB and promotion at once | 144,000 | 2,374 |

We guessed checkpoints first, then the size of mini-batches. Neither explained it. A profile did: 45% of Flink's time was the young collection. Every
payment becomes a row of state that never dies, and was copied between survivor spaces. Most of the rest is the operator that keeps those rows, to
turn an upsert into a retraction. The aggregate itself is about 5%.

We kept promotion at once and huge pages, with three threads for the collector so that its pauses are shorter. Dunlin's nodes keep their defaults, without huge pages.

## What we left

A source that carries each revision's old row would spare Flink that operator, and may be what the 645,000 had. But then the producer must
keep the table, and its cost would be on neither side's bill. Dunlin is given upserts, so Flink is too. Even so, read a ratio for the single query
with that figure in mind. RocksDB was not tried, since the state fits on the heap.

## Faults in the comparison

The check of Flink's q4 compared no rows and passed: its five categories all missed the sample of keys. The sample now holds one, and an empty
sample fails the run.

## Why Dunlin trails on Nexmark

Its events are never revised, so Flink keeps almost nothing, while Dunlin stores and checkpoints each bid with its 64 characters of text. In profiles of
q0, q4, q5 and q7, the operators took 6, 9, 14 and 20% of the nodes' CPU time. The rest is the table, the disks, the sockets, the collector and the compiler.

q0 and q1 pay twice: a view with no aggregate on top keeps its own copy of its rows, on the shards of their hashes. Reading such a view from its
table would save that copy. It would also change how versions, builds and lookups find a view's rows. We argued it, and did not build it.
