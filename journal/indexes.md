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

Each index took 22 to 34 s to build. The goal, a p99 of 15 ms under the main job's load, is not met, and was not measured under load.
In the one profile, from before the change, over a third of a node's time went to reading blocks. `Lookup.of` took a twentieth, since it works out a view's placement anew for each request.
