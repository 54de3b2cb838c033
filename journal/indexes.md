# Indexes

## The problem

Any read that did not pin a key scanned every shard: 271 ms for a card's payments among 10 million. So did a row by key that was joined to another by key, and a view that groups by `c.id` and shows other columns of `c`.

## Options

| question | chosen | the others, none of which was built |
|---|---|---|
| what keeps it | A materialized view with a mark. Builds, versions, replaces, retention, rebuilds and backups then need no new code | A store beside each table's shard would save an exchange. But every lookup would ask every shard, and views would need a second mechanism |
| what it holds | All columns, so an equality is one request | Keys alone take less disk, but cost a random read for each row. That way is still taken after `ADD COLUMN`, so that no rebuild is needed |
| ranges over hashed stores | A tree of entries in the same view, walked in two or three requests | Choosing keys whose hashes are in order would skew filters, hash tables and the arcs of builds. An order within a key would change the stored format |
| a hot first column | The leaves of `(merchant, at)` are 18 minutes of one merchant, and spread over the ring | With leaves by merchant, a card's lookup is one request and not two, but a hot merchant's last ten payments cost all its rows |

The same requests serve joins: the keys of a side that is looked up are read first, and become an `IN` list on the other. All are asked at the read's own version.

A view that groups by more than its key is now stored once more, by that key. A view of window functions is not: a read finds the row's partition in the table first.

## A wrong guess

Leaves were first read by scanning their arcs, so that a huge leaf could be read in steps. That passed the Bloom filters by, and read a block of every run: a card's 50 payments took 11.9 ms at the median and 36 ms at the 99th percentile.
Through the filters it took 10.4 and 24 ms. That change first [lost rows](bugs/index-reads-lost-rows.md).

## Figures

10 million payments of 200,000 cards. Three nodes of one core and 2 GB shared four cores of a busy machine with the client, which was psycopg with `read_mode = 'latest'`. Nothing was being written, and every answer was checked.
Each figure is of 600 reads, in ms. The first column is from before the change above, with 1,000 reads, when the machine was quieter.

| read | p50, p99 before | p50, p99 |
|---|---|---|
| a card's 50 payments, by a scan (20 reads) | 271, 355 | 292, 369 |
| a payment by its key | 2.2, 5.2 | 3.5, 10.9 |
| a card's 50 payments, by `(card, at)` | 11.9, 36.4 | 10.4, 24.2 |
| its last 10 | 6.3, 14.4 | 7.9, 19.7 |
| a card by its key, joined to its payments | 11.6, 36.4 | 8.9, 22.7 |
| 100 payments in a range of `(at)` | 15.7, 30.2 | 18.2, 42.4 |
| the last 10 of all | 10.6, 17.8 | 13.9, 29.3 |
| the last 10 of a merchant with a million | 4.9, 9.3 | 7.3, 18.3 |

Each index took 22 to 34 s to build. The goal, a p99 of 15 ms under the main job's load, is not met: see [under load](#under-load).
In the one profile, from before the change, over a third of a node's time went to reading blocks. `Lookup.of` took a twentieth, since it works out a view's placement anew for each request.

## Under load

The goal is missed here too. Under the main job's 3,000 views at 5,000 events/s, a card's payments took 41 to 65 ms at p99, and 161 ms in the default read mode.
That is with 2.1 to 2.6 million payments, where the goal names 10 million, and far below the main job's rate.

Three nodes of one core and 2 GB, at `9a8b93a1`, shared three cores of an AMD EPYC with the generator and the client. There was one run with 3,000 views, and one with `--count 300 --for 240s --seed 3917`.
The machine's load average was over 150 under the first load and about 55 under the second, so the two do not show what more views cost.

```sh
./dunlin cluster start --dir c --nodes 3 --cores-per-node 1 --memory-per-node 2g
./dunlin bench --connect 127.0.0.1:6432,127.0.0.1:6433,127.0.0.1:6434 --set full --cards 40000 --history 2000000 --rate 5000 --for 210s --seed 3918
```

Once the events had begun, `CREATE INDEX by_card ON payments (card_id, event_time)` took 16 s. One psycopg connection then sent three prepared reads in turn, for keys drawn evenly, and `EXPLAIN` showed that none scanned.
Each read waited for the last, so a stall counts only once. A card had about 50 payments.
The rounds are in the order in which they ran, with `read_mode = 'latest'` unless stated. The idle ones came after the load. Cells have p50 and p99, in ms.

| views | round | reads of each kind | a payment by its key | a card's payments | its last 10 |
|---|---|---|---|---|---|
| 3,000 | load, just after the build | 300 | 6.1, 45.4 | 19.3, 121.3 | 18.6, 107.3 |
| 3,000 | load | 600 | 3.3, 26.0 | 10.2, 64.6 | 10.2, 49.0 |
| 3,000 | load | 600 | 1.7, 15.6 | 4.7, 40.9 | 4.7, 32.6 |
| 3,000 | load | 600 | 1.6, 21.0 | 4.9, 52.6 | 4.9, 38.9 |
| 3,000 | load, `read_mode = 'fresh'` | 300 | 32.7, 100.2 | 37.3, 161.2 | 35.9, 141.4 |
| 3,000 | idle | 600 | 1.5, 4.5 | 4.2, 10.5 | 4.1, 9.7 |
| 3,000 | idle | 600 | 1.4, 3.4 | 4.0, 8.2 | 3.9, 7.9 |
| 300 | load, just after the build | 300 | 9.1, 43.7 | 26.5, 124.7 | 24.9, 88.5 |
| 300 | load | 600 | 3.0, 21.8 | 8.6, 40.8 | 9.0, 42.0 |
| 300 | load | 600 | 1.8, 11.1 | 4.8, 23.0 | 5.0, 24.9 |
| 300 | load | 600 | 1.5, 8.5 | 3.9, 15.0 | 3.8, 18.0 |
| 300 | load, `read_mode = 'fresh'` | 300 | 20.0, 70.1 | 25.7, 76.4 | 23.1, 82.7 |
| 300 | idle | 600 | 1.1, 4.1 | 3.1, 9.0 | 3.0, 9.6 |
| 300 | idle | 600 | 0.8, 1.6 | 2.3, 6.3 | 2.2, 7.6 |

Both runs sustained the rate, and the views' answers agreed with DuckDB. Each timed read was checked for another card's rows and for repeats, and the last 10 for their order. In each run, 20 cards were compared with a scan under load, and none differed.

The first rounds were the slowest, probably because the nodes were still compiling. Under 3,000 views even a read by key missed 15 ms, so the tail is not the index's alone. No profile was taken. The next run should give the nodes cores of their own.

## Not built

Indexes were one part of the work on fraud rules, with [`now()`](now-in-views.md) and [as-of joins](as-of-joins.md). These parts of it are not built:

- Infinite times, `EXCLUDE GROUP` and `EXCLUDE TIES`.
- Reading a view `AS OF` a version or a time, old values in a `replace`, and `WITH RECURSIVE` over tables and views.
- `MATCH_RECOGNIZE`, jsonpath, overloaded functions, and users' functions in `pg_proc`.
- JSON arrays into array columns, and array columns in PostgreSQL subscriptions.
- Using an index in a transaction that has changed its table.
- `SUBSCRIBE ... WHERE` other than over SQL. It filters in the session, and uses no index.
