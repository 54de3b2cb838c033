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
