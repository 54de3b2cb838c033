# Lookups of an ordinary user, and beside a large definition

## The problem

A tester found that an ordinary user's lookups took longer than an administrator's, and that all lookups stood still for up to 4.8 s while an analyst created a view with a model of 200 trees.

## What we found

`bench/neighbours/lookups.py` ran once, over HTTP, with three nodes on four busy cores at 10,000 payments a second.

| lookups, ms | p50 | p99 | the longest while the model is built |
|---|---|---|---|
| administrator | 9.0 | 33 | 509 |
| a user with only the view | 13.6 | 83 | 1,343 |

Without credentials, each HTTP request that named an ordinary user asked every shard whether she exists, even if the node knew her. It now asks only about a name that it does not know. **The gap stayed,** so that was not its main cause. This later run had three nodes of four cores on a quiet machine, at 100,000 payments a second:

| lookups, ms | p50 | p99 | the longest while the model is built |
|---|---|---|---|
| administrator | 4.1 | 13.9 | 277 |
| a user with only the view | 6.0 | 22.0 | 1,095 |

The event loop had few samples in planning the model. The workers had many in evaluating and analysing it, for the build's scan too, and they take no lookup in the middle of that.

## The gap: a second round

A `latest` lookup may ask only this node's shards, and a node that is cut off may not know of a `REVOKE`. So an ordinary user's lookup was followed by a question to every shard, which waited for the slowest worker's turn.

| option | why not, or why |
|---|---|
| Trust the catalog for a short lease. Argued, not built | A `REVOKE` would have to wait out the lease, and its promise would rest on clocks |
| Ask a majority of nodes, and no shard. Argued, not built | It is a new protocol, for what the shards' answers already prove |
| **Ask beside the read, and let event loops answer. Built** | The question still begins after the statement, so it proves the same. A read of over 100 ms asks again at its end |

One run of each had three nodes on four busy cores, at 20,000 payments a second. The machine's load differed, so only the gaps compare.

| p50, ms | administrator | a user with only the view |
|---|---|---|
| before | 6.1 | 8.9 |
| now | 9.5 | 10.5 |

## The stalls: a build's step was one turn

We sampled the workers in long turns. A step gave all its scanned rows to the new view at once, which took up to 1.7 s for the model. `ScannedRows` now gives them a few at a time, and the turn ends by its CPU time.
To take lookups from inside an expression was only argued: the stores are then in the middle of a change.

The charging of CPU time also hashed the whole model every 2 s, in one turn. That was 428 of the workers' 6,467 samples. It now keeps what it has found until the plan changes, and had 24 of 879 in a shorter run.

## On a quiet machine

Five nodes of four cores took 420,000 payments a second, with phases of 13 s. The builds ran in turn. The figures are in ms.

| | administrator, p50 | p99 | a user with only the view, p50 | p99 |
|---|---|---|---|---|
| before | 5.9, 5.2 | 14.4, 13.3 | 8.9, 7.5 | 25.7, 22.8 |
| now | 5.0, 6.0, 5.1 | 14.9, 19.0, 15.0 | 5.5, 6.7, 5.8 | 21.8, 20.0, 17.3 |

So the gap at p50 fell from 2.6 ms to 0.6. **The goal of a p99 of 10 ms is missed,** and an administrator gained nothing. We did not profile that tail.

Beside the model, on three nodes at 100,000 a second, the longest lookups took 1,062 and 393 ms before. In two later runs they took 114 to 287.
In both of those the meters refused the model after about 3.5 s, as too slow for each row. The script used to hide a refusal, so the earlier runs may have ended in the same way.
In a third run the `CREATE` had no answer when our time limit ended it, after about 30 s. We do not know why.

## The tail is not the collector's

[At first](lookups.md) most of the tail had been G1's pauses, so we expected a quieter collector to meet the goal. `lookups.py` now matches each lookup with the pauses of all nodes' JVMs.
Each row is one run of 15 s at 420,000 payments a second, with five nodes and the clients on 16 cores. The figures are in ms, for an administrator and then for a user with only the view.

| collector | p50 | p99 | lookups that met a pause | the others' p99 | the rule's p99 |
|---|---|---|---|---|---|
| G1, as it is | 8.0, 8.9 | 21.0, 38.0 | 12 to 17% | 17 | 97 |
| G1 with `MaxGCPauseMillis=5` and `G1NewSizePercent=1` | 6.6, 7.5 | 15.0, 16.8 | 5% | 15 | 74 |
| ZGC | 6.7, 7.4 | 16.5, 20.6 | 2% | 17 | 89 |

**The goal of 10 ms is missed with each,** and even by the lookups that met no pause. The median alone is 7 ms, over HTTP and from a Python client, and we did not find where that goes.
Shorter pauses did cut the worst of the tail. One short run with three views says nothing of what they cost under 3,000, so the default stays.

## What is left

In a cluster whose owners are at most half of its members, the shards' answers prove too little, so an ordinary user's lookup waits for a new version.

## A view whose conditions can fail

Such a view is still scanned for a user who may not read its tables. If only some keys' lookups failed, they would tell her which hidden rows exist.

| option | why not, or why |
|---|---|
| Keep a count of each view's rows in error, and look up while it is 0. Argued, not built | Most views compute their last steps only when they are read, so every write would pay for that count |
| **Let the view's owner ask for `on_error = 'skip'`. Built** | The view then holds no error, so she gets the administrator's plan |
