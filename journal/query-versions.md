# Replacing a query at one position

## The problem

A replace must switch a view, and the views over it, at one position on every node. Each read and each subscriber's row must
name the query version that made it, through failover and replay. Analysts do this all day, from many connections.

## A query version is a relation

| option | |
|---|---|
| One id for a view, with a version number beside it in every scan, question and lane | Only argued. Every place that forgot the number would give a wrong answer in silence |
| **A new id for each query version** | Built. A stale plan names an id that is gone, so the check that caught a racing `DROP` catches it too. The shared plan sees only views that come and go |

Subscribers need something that lasts, so a view also has an *origin*: the id of its first version with those columns.

The old version leaves the plan at the switch. A read that it overtakes fails inside the node, and the session binds it again.
Keeping the old version for some seconds was only argued: it needs a third notice, and doubles the view's cost meanwhile.

## Dependents are bound again

I first meant to put a projection under each dependent's stored plan. But the binder uses its inputs' keys and NULLs, for
example to choose the dependent's own key, and a replace can change both. So the author's node binds each dependent's text
again, and logs all the plans as one definition. Replay still parses no SQL.

Of two changes that conflict, the first to be logged wins, and the other waits. If the first to be *built* won, a stream of
quick changes could starve a long one for ever.

## The difference

Each shard gives subscribers the new version's rows less the old one's, as the changes of the switch's epoch. Feeds, history,
checkpoints and replay then need nothing new. Computing it on the subscriber's node from two reads was only argued: it
could not be resumed once the old version had gone.

The first build (168931a) held both results as objects. A view that fitted in the heap could then kill its node, and again on
each replay. Rows now wait encoded, in 64 buckets. For two results of 2 million rows that differ in 1%, on one thread:

| | the least heap that passed, of 48, 64, 96, 400 and 600 MB | thread CPU time, warm |
|---|---|---|
| whole | 600 MB | 0.40 to 0.56 s |
| **in buckets** | 96 MB | 0.49 to 0.57 s, and 0.8 s in the least heap |

I had assumed that equal rows cancel on their shard. A test by hand showed otherwise: leaving 3 of 1.6 million rows out of a
view went over the limit for a difference. An operator's number is part of its rows' hash, to spread hot keys, so two operators
hold one row on different shards. I first left it at that, arguing that an exchange helps only where few rows differ.
Then `churn` on 40 nodes, with the core set, lost a subscriber to `72000` as it resumed after a kill. The likely cause is that the
kept changes, two whole results for each switch, were more than one answer may be. Dropping the number from the hash was only
argued: it would put every query's busiest group on one root. So the shards now exchange both results by the hash of the whole
row, and that epoch finishes one hop later. The same command then passed, and `LargeReplaceTest` holds the case.

Both scans then ran in one turn of the worker, which [storms](storms.md) changed. With the core set over 5 million payments, on 3 nodes of 2 cores, seven replaces
in 60 s gave these waits. Each is one run on a busy machine.

| | p50 | p99 | longest |
|---|---|---|---|
| whole results to the subscriber's node (48bcf54) | 26 ms | 0.73 s | 1.6 s |
| **exchanged first** (3c708dd) | 29 ms | 1.07 s | 1.4 s |

## Churn on 40 processes

```sh
./dunlin bench --set core --scenario churn --nodes 40 --cores-per-node 1 --memory-per-node 600m --epoch-millis 100 \
  --rate 3000 --cards 50000 --history 2500000 --for 88s --warm-up 15s --kill-every 22s --p99 20s
```

At 3c708dd, on a shared machine of 32 cores, it added 32 views, replaced 26 and dropped 31. Two nodes were killed in each of the
four phases. Nothing was refused, 5.8 million rows agreed with DuckDB, ten switches among them, and p99 freshness was 1.5 s.

## Definitions were kept for ever

Checkpoints held every definition, since operators' numbers and sharing follow from the whole history. After 10,000 replaces
of 160 views on 3 nodes, each node had 88 MB of checkpoints, and a restart took 6.6 s. At a change a second that is 760 MB a day.

| option | |
|---|---|
| Keep only the definitions that made a live operator | Only argued. A dropped view's plan depends on others that were dropped before it, so a replay could number things differently |
| Plan all live views afresh now and then | Only argued. It would rebuild all state |
| **Save the planner and the catalog at a logged recap** | Built. After 40,000 replaces, a restart took 6.8 s, against 5.2 s after 10,000. Checkpoints rose to 453 MB, and fell to 178 MB as shards reached their usual threshold for compaction |

Those runs took a recap after 1 MiB. With the 3,000 queries, whose definitions take 3.0 MB, a recap takes 6.5 MB and 99 ms of
the hub's thread. Reading it takes 0.14 s, against 0.84 s to apply them again. So the least is 4 MiB while definitions keep coming, and loading them takes none.
Those times were of compiled code, though. A process that has just started took 3.6 to 4.0 s to apply them, and 0.9 to 1.1 s to read the recap. So one is now taken once they have settled.

The price is a codec that must follow the planner's state. The dataflow tests give a second planner the same calls, make it
anew from its saved form every five epochs, and compare the two forms. Three seeds in four of the simulator take recaps as often as they can.

## Planted bugs

| bug | simulator, of 60 seeds | `dunlin chaos`, 15 s |
|---|---|---|
| the new version's changes in the switch's epoch are counted twice | 16 failed | caught |
| subscribers' labels are one position late | 17 failed | caught |
| a dependent that was created during the race is left out | 2 failed | not tried |
| waiting changes are not checked against each other | 1 failed | not tried |
| a restored planner numbers its feeds from 0 again | 19 failed | not tried |

A test through JDBC found a real one. A prepared statement whose `NUMERIC` went from 2 places to 3 still ran, and the driver
rounded to the scale that it had been told. It now fails, as in PostgreSQL.
