# Remembering a write in a few bytes

## The problem

A shard remembers for a day how each piece of a write ended, so that a repeat gets its first answer. Where every node of a large cluster takes input, a piece is one row.
Outcomes were sorted by the hash of producer and sequence, so each spelled out its producer's name, and each had a place in a key filter on the heap.

[No benchmark showed it](cost-of-storing.md#costs-and-what-is-left), since they have few writers and remember for a minute. With 200 writers on 16 shards, the outcomes were larger than the table after one minute.

## Measurements

Each figure is one run on a busy machine. The scripts are on `try/store-models`.

| | `4aaf78eb` | with `3c824d95` |
|---|---|---|
| four real nodes, 16 shards, 200 writers, 4,000 events/s for 55 s, answers right | 33.9 B | 16.1 B, still in 19 runs on each shard |
| a model of one shard of 800, with 800 producers | 66.0 B | **6.1 B** |
| its filters and caches after 1,000 s | 6.1 MB, growing with the outcomes | 2.0 MB, and bounded |
| its worker, and its merges, for an outcome | 0.93 and 0.45 µs | 1.2 to 1.4, and 0.25 µs |
| a repeat, in cold code | 55 µs | 127 µs |
| a new owner's first lookup of every producer | 9 ms | 11 ms |
| the model with 8,000 producers | 73.0 B, 0.95 µs | 27.3 B, 2.6 µs |

The model runs the shard's own store and merges, with 1,880 pieces a second from producers that each make 100 writes a second. It forgets nothing.
Three copies for 24 hours, over the payments of six, are 12 outcomes for each kept payment. By arithmetic that was 790 B, and is now 73.

## Options

| option | verdict |
|---|---|
| The client acknowledges a watermark | Argued. It would store least, but released clients send none, and a late copy would be too old where it now gets its answer |
| Runs of consecutive sequences | Argued. A shard sees only some of a producer's writes, and each has its own position, so runs would have a length of one |
| A stored dictionary of producers | Argued: about 8 B. It needs its own expiry, splits and backups, and keeps a filter entry for each outcome |
| **The key is the producer and a range of 1,024 sequences** | Built. A key's rows are neighbours, so blocks already store its name once. The usual outcome follows from the epoch, and is left out |
| Ranges of 4,096 | 4.8 B, and 11.4 with 8,000 producers. But a repeat reads its range, and after a failover one busy client sends thousands. That was not timed |

Filters now know only ranges, so a new sequence would cost a read. A cache has a bitmap for each range in use, within a 512th of the heap for each shard, and 5 MB at most. That is about 8,000 producers.
At first it filled with ranges that producers had passed: 5.6 MB in the model. A new range now evicts the one two before it.

Only dated producers are stored so, which the Java client and the gateways are. They last minutes, so a miss reads only the newest runs. A hundred thousand tills with lasting names would each miss, and read a day's runs.
Commands of levels 5 and 6 replay into the old store, and lookups ask both.

## Retries among 800 nodes

There some client retries in nearly every epoch, and each retry read its whole range from the last 64 epochs. On three profiled nodes that took as long as applying all new writes: 8% of the worker, in the step that every exchange waits for.
A cached range now also has the epochs of its last 64 writes, until the cache is half full. A retry at the end of a range of 1,000 allocated 479 kB, and now 3. Forgetting a write clears its entry, so the cache still decides nothing.

## Tests

`PlainOutcomesTest` bounds the size, and compares answers with a map through forgetting, reopening and a cache of two ranges. `BackupCasesTest` repeats a write in a restored cluster.
The simulator's `--streaming` writers are dated: 62 such seeds passed, 24 of them with guests, and so did 24 others. Seeds forget nothing, and stay within one range.

## What is left

- A lone checkpoint has a few rows for each name. The size falls only as merges join runs, after some minutes.
- Outcomes leave by retractions, so their files may peak at twice these figures. No run lasted a day.
- Producers with no date, and the registrations of users' names, cost what they did.
