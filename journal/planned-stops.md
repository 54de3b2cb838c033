# Planned stops, and what slows a cluster while shards move

## The problem

A rolling restart should refuse nothing, and keep p99 freshness under 2 s. `SIGTERM` was a plain failover. On nine two-core machines at
120,000 events/s, each restart stopped acknowledgments for 2.4 to 2.6 s, p99 freshness was 3.7 and 6.0 s, and 2,400 inputs were refused.
A drain just missed too, at 2.1 s.

## What we built

A process that is told to stop says so in its petition, and the roster marks it as *stopping*. Balancing then names a group-mate as
the successor of each of its shards, as for a drain, but moves no replica. The roster that changes the owners also counts the node as
down, so nobody has to notice that it has gone. None of this is needed for safety: the process may be killed at any step, and the simulator does so.

We argued against three other ways, and did not build them.

- **Drain and join again.** It copies the node's data twice.
- **Only a petition, with no mark in the roster.** Petitions end with each roster, so a proposer that had not heard the new one would hand shards back.
- **Exit once it owns nothing.** It is still a replica, so writes would stop until it was found dead, and that takes a second roster.

A node that loses its last shard cannot finish the writes that it has taken. It may not answer "unknown" at once either, since an old owner
could still log them after the client's next write. So a stopping or draining node tells Java clients in its heartbeat that it is not
ready while it can still finish them, and they move away.

## Measured

Nine machines of 2 cores, the core set at 200,000 events/s, answers checked, one run for each row. The p99 is of the writes planned from one
`SIGTERM` until the next, or until the end. Nothing was refused.

| version | rows at each restart | p99 freshness (s) |
|---|---|---|
| hand-over alone | 24 million | 2.8 |
| with the two changes below | 13, 19, 25, 30 million | 0.7, 2.0 (1.95), 1.4, 2.0 (1.98) |

**We blamed the hand-over for the first row, and it was mostly compaction.** A run with no fault at all slowed down at the same moment, from a
p99 of about 0.15 s to 1.1 s. Keys are hashed evenly, so every shard's chain reaches its threshold within seconds of the others. In a profile of that stretch the
keeper had more samples than both workers together, and these chains are nearly all inserts, so folding them gains almost nothing. A compaction now
takes an eighth of a core, and half only once its chain is twice overdue. Knowing how much of a chain is dead would be better than pacing.

**Each heir's report made a roster**, four in 3 s, and on busy nodes each held writes up for 0.3 to 0.6 s. A leaving owner's shards now go together.
The return is now the worse half: the new process gets its replicas and shards back in 6 to 12 rosters.

## An ahead-of-time cache does not pay

A new JVM on two cores is busy compiling for a while. JDK 25 can store loaded classes and method profiles from a training run. We trained for 25 s, and
then ran 35 s at 280,000 events/s, once each way.

| | without | with the cache |
|---|---|---|
| seconds until the nodes' CPU use settled | 13 to 23 | 11 to 17 |
| events per CPU-second | 46,200 | 52,800 |
| p99 freshness | 0.39 s | 0.31 s |

The compiler still does all its work, only sooner. The cache is 45 MB, fits one JDK build and one set of jars, and needs a training cluster after each
build. We left it out. `-XX:AOTCache` in `DUNLIN_JAVA_OPTIONS` works for those who want it.
