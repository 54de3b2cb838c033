# What an event costs at the highest rate

This was a third try at 1.4 times the events for each core of `5a00cb2b`, after [other stores](store-the-row-fold-later.md) and [the profile at low rates](what-is-left-of-an-event.md).
**The goal is missed.** The highest rate is the same under the full set, and 1.19 times as high in the sixth hour. No store was redesigned. [Later runs on warm code](last-comparisons-of-format-9.md) showed that the 1.19 was the release's cold start, and no gain.

## The highest rate

Two clusters of five nodes of three cores shared 32 AMD EPYC cores that ran nothing else. The builds ran in turns, once for each rate, and the answers were right. The later build has all of that day's work up to `d0e874d48`.

```sh
python3 bench/tollgate/make_queries.py --seed 91311 > q.sql
./dunlin bench --queries q.sql --seed 91312 --nodes 5 --cores-per-node 3 --rate ... \
  --cards 2000000 --history 500000 --ramp 24s --warm-up 20s --for 25s   # or --scenario hour-six --retention 45s --for 30s
```

| | events/s | `5a00cb2b`: p99, ms | events for a CPU-second | later: p99, ms | events for a CPU-second |
|---|---|---|---|---|---|
| full set | 440,000 | 255 | 41,843 | 464 | 36,646 |
| | 501,000 | 843 | 40,289 | 804 | 40,248 |
| | 546,000 | 4,368, and 6.9% refused | 45,023 | 2,876 | 39,396 |
| sixth hour | 245,000 | 1,014 | 18,492 | | |
| | 267,000 | fell behind | | | |
| | 280,000 | fell behind | | 1,791 | 21,822 |
| | 292,000 | | | 849 | 24,400 |
| | 319,000 | | | 2,180 in its worst stretch | 24,582 |

The older build fell behind while its code was still cold, so a slower start might give it a higher rate. At 440,000 the cluster beside it ended early, which favoured it.

The later build's acknowledgments took 124 to 137 ms at p50, against 22 to 44. [Large writes now go directly again](log-first.md#large-writes-on-one-hop-go-directly-again), which brought that to 28.
Its results were also 55 to 100 ms later at p50. That change took off only about 10 ms, and the rest is not explained. In those three runs at 440,000, with another seed, the p50 was 146 to 155 against the older build's 126 here.

## Where the time goes

Five nodes of five cores took 24.4 µs for an event at 720,000 events/s, and 27.3 under the profiler. No part is a tenth.

| part | µs |
|---|---|
| [thresholds](thresholds.md#when-cells-fill), and their caches on standbys | 2.3 and 0.8 |
| aggregates that are followed | 2.2 |
| merges | 2.1 |
| the collector | 2.0 |
| encoding checkpoints, and writing them | 2.0 and 0.7 to 1.5 |
| the event loop | 1.8 |
| packing rows for the exchange | 1.5 |
| matching rows to conditions | 1.4 |
| joins | 1.4 |

A threshold's start of counting took 0.93 µs in a node, and 0.53 in a benchmark of one thread. That points to waits for memory, and may be why fewer instructions gained so little.

With sparse keys, a payment stores this much:

| store | rows | bytes |
|---|---|---|
| partial sums | 4.7 | 27 |
| joins, which already keep only the columns that are read | 2.1 | 27 |
| the table | 1 | 22 |
| values of `min` and `max` | 3.7 | 14 |
| kept changes | | 13 |
| thresholds | 1.3 | 11 |
| ranks | 0.9 | 7 |

## What was built

| change | gain by itself | verdict |
|---|---|---|
| A threshold's counters in pages, `5f5337203` | 2.0 to 1.8 µs under the 600 rules, and at most 1% under the full set | kept |
| A forwarded record is decoded once less, `69b62abd6` | It was 0.05 of 6.6 µs under Nexmark's q5 | kept |
| Key filters hash a block's keys a lane at a time, `d0e874d48` | Not timed. Building them had taken 9% of a node with a large state, after a cold start | kept |
| A Debezium event is parsed once, and a record's headers are looked up in a set | In one thread, to decode an event went from 3.1 to 2.3 µs. That does not show in `KafkaSpeed` on a busy machine: a record took the nodes 28 and 30 µs before, and 30 after. With Avro it took 21 and 23 before, and 20 after | kept |
| Packing four numbers at a time, numbering ids directly, and codes for joins' texts | Packing went from 163 to 158 ns for an event, and unpacking from 148 to 137. The plan took 9.6 µs with and without | parked as `f7886960` |
| Checkpoints every 10 s, in place of 2, where there are spares | Storage and the collector went from 18.6 to 17.6 of about 100 µs, or by 4% of the whole if the runs are scaled to one speed. That is one run each on a busy machine, with unchecked answers. A replay is five times as long | not taken |
| A young generation that fits the processor's cache, and other distances for its prefetch | none | not taken |

## What was only argued

Storing no value of any `min` or `max`, and keeping no extreme either, was [measured as a bound](store-the-row-fold-later.md): 8% in the sixth hour. Each real design gives some of that back.

| option | why not |
|---|---|
| Keep only the extreme, and find the next in the table | Most groups by merchant have few rows, so most corrections remove the extreme. The table has no order by merchant, and a scan of a large one takes tens of seconds |
| Keep the extreme of each chunk of a shard's rows, and read the chunk again | About 20 rows would be read again for each event |
| Store the values, but no extreme beside them | A read of a large group would visit all its values |
| A threshold reads the rows of the join on its key | It could save 4% at most |
| A table with no key skips its lookup of a new row, which is 0.6 of 6.6 µs under q5 | A retried write is recognised by its rows' ids |

From the socket to an operator, a row is copied or recoded about ten times. It is decoded and joined to its batch at the gateway, encoded for the log, decoded to be forwarded, encoded for its shard, decoded, and joined to others twice. Only the one decode above was removed.

## Beside Flink

Each row is one run on four cores of a busy machine, with right answers, in events for a CPU-second.

```sh
./dunlin peers nexmark q4 q5 q6 q7 --rate 150000 --warm-up-seconds 30 --seconds 20 --heap-gib 8 --seed 91401
./dunlin peers core --count 3 --rate 60000 --warm-up-seconds 30 --seconds 20 --heap-gib 8 --seed 91402
```

| queries | Flink with Kafka | Dunlin | Dunlin over both |
|---|---|---|---|
| three of Tollgate | 27,353 | 32,539 | 1.19 |
| Nexmark q4 | 133,735 | 65,588 | 0.49 |
| q5 | 157,170 | 94,637 | 0.60 |
| q6 | 162,434 | 102,354 | 0.63 |
| q7 | 163,483 | 92,450 | 0.57 |

Under the three queries, Flink's results had a p99 of 1,691 ms, and Dunlin's 140. Nexmark ran before large writes went directly again.
At 250,000 events/s, q5 took 6.6 µs: 3.0 for input, 2.0 for storage, and 0.4 for its operators. So the gap is the price of keeping every row in a table that can be corrected, on three nodes. It was not narrowed.

## Not done

- Unlike views and runs with every view subscribed were not compared at their highest rates. Under the profiler, on five nodes of five cores, the first took 84 µs at 250,000 events/s and fell behind. The second took 50 µs at 400,000.
  On three nodes of one busy core, with all subscribed at 15,000 events/s, one run each had a p99 of 1,155 ms before and 1,046 later, and 5,208 and 4,682 events for a CPU-second. Neither build sustained 8,000 under unlike views there.
- The values of `min` and `max` are not shared between windows. Groups are not folded less often, and old windows are still merged with new ones.
- A JDBC batch in autocommit still takes 13,000 to 22,000 rows a second. The driver waits for an answer after every 255 statements.
