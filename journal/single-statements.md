# Where one statement's time goes

The goals are a p50 of 5 ms for a one-row `INSERT` and a p99 of 10 ms for a lookup by key, under load. `dunlin bench --probe`
measures both. Idle, an `INSERT` took 1.7 ms at p50. With the 3,000 queries running it took 4 to 12 ms.

All runs here had 5 nodes with 1 core and 2 GB each, 200,000 cards and payments, and 25 s measured after 35 s of warm-up. They
shared a 32-core machine with other work, at a load of 40 to 85 where it was noted. So they show causes, and are no figures.

## The steps

Timers were put in for a few runs at 10,000 events/s. This is one node of one run, in ms:

| step | p50 | p90 |
|---|---|---|
| the whole write, in the engine | 8.1 | 31 |
| from the owner's append until the epoch lets it be applied | 4.7 | 20 |
| waiting for the shard's worker | 0.2 | 2.6 |
| applying it, and getting back to the hub | 0.1 | 0.9 |
| one fsync of the log | 0.4 | 1.9 |
| from closing an epoch until all shards are known to have closed it | 8.1 | 32 |

Our guess was that a write waits behind slices of operator work, and needs a lane of its own. It does not, and neither is the
disk at fault. A write that comes while an epoch closes waits for every node. And each node was paused by its collector for
about 27 ms, twice a second.

## Options

| events/s | collector | `INSERT` p50 | table lookup p99 | revision p99 | events per CPU-second |
|---|---|---|---|---|---|
| 10,000 | G1, three runs | 3.8 to 11.5 | 37 to 53 | 122 to 150 | 2,620 to 2,989 |
| 10,000 | G1, with the whole heap from the start | 7.3 | 48 | 149 | 2,482 |
| 10,000 | G1, with an 8 ms target and early tenuring | 3.5 | 28 | 81 | 2,675 |
| 10,000 | ZGC | 2.0 | 7 | 46 | 2,504 |
| 25,000 | G1, two runs | 30 and 56 | 60 and 76 | 258 and 390 | 4,990 and 5,586 |
| 25,000 | ZGC, two runs between those | 16 and 18 | 27 and 33 | 193 and 221 | 3,245 and 3,446 |

G1 did not get near an 8 ms target: its pauses stayed about 21 ms. Only ZGC met both goals, in one run at the lower rate. At the higher
rate it cost over a third of the events per CPU-second, and it fell behind at full load [before](node-runtime.md). So G1 stays,
and a cluster that has cores to spare and serves lookups can take `--java-option=-XX:+UseZGC`.

Not built: telling the other nodes of a close before it is synced. They now start their own sync only after the first node's
has ended, so that would save one of two rounds.
