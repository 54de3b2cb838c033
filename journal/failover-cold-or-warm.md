# Failover: from a checkpoint, or from a warm standby

## The problem

When a node dies, no write is saved and no view advances until its shards run elsewhere. The goal is acknowledgments within 2 s and
freshness back under 2 s within 4 s, on 9 nodes at 60% of their sustained rate. Both ways are built.

- **Cold:** each heir loads a shard's checkpoint chain from its own disk, and replays the log.
- **Warm** (`--standby`): a second replica of every shard loads each delta as it becomes safe, so the heir only replays the log.
  It does not apply live parcels, as the design first had it. That variant was not built.

We expected the standby to win clearly, since a cold load runs at only 3 to 5 million rows a second for each thread.

## Measured

Nine two-core machines and the core set, as in [the figures](figures-before-the-state-tree.md#failover-figures), which define the two times. Each cell has
three faults of one run, in order, in seconds. The state grows through a run, so the third fault meets the most. No run of this
comparison is left out, and all their answers were right.

**120,000 events/s, on JVMs that had just started** (commit `808e9d1`). The faults came 30 s apart, at about 6, 9 and 13 million
rows. The node came back 15 s after each.

| | cold | warm |
|---|---|---|
| `kill -9`: acknowledged | 1.3, 1.5, 1.9 | 0.8, 0.5, 1.7\* |
| `kill -9`: fresh | 2.4, 2.5, 3.5 | 2.5, 3.6, 5.9\* |
| its restart: worst freshness | 4.5, 3.5, 2.7 | 4.6, 8.2, 4.4 |
| pause: acknowledged | 1.6, 1.9, 2.8 | 1.9, 1.3, 1.3 |
| pause: fresh | 2.9, 3.3, 4.7 | 3.4, 4.2, 7.6 |
| its end: worst freshness | 1.4, 1.1, 1.8 | 3.2, 5.0, 5.2 |
| inputs refused once or more, in the run of kills | 64,799 | 154,801 |
| cores busy, 74 to 81 s and 100 to 112 s into the run of pauses | 5.7, 5.3 | 5.8, 6.1 |
| heap after the last collection, at 16.5 million rows | 7.9 GiB | 12.9 GiB |
| resident memory, then | 14.9 GiB | 21.2 GiB |

\* The cluster had not yet caught up after the restart before it.

**200,000 events/s, on JVMs that had already run under load** (cold at `a34ddf4` after three minutes, warm at `618edbc` after one). The
faults came 24 to 32 s apart, at 5 to 18 million rows, and the node came back after 8 or 10 s. That spacing was too tight: the cluster was
often still behind at the next event. So this table gives the worst freshness between a fault and the node's return, not a time to recover.

| | cold | warm |
|---|---|---|
| `kill -9`: acknowledged | 1.3, 2.7, 6.8 | 0.8, 0.9, 1.0 |
| `kill -9`: worst freshness | 3.0, 6.0, 14.1 | 5.6, 13.8, 17.5 |
| pause: acknowledged | 2.1, 2.8, 3.4 | 1.5, 1.2, 1.0 |
| pause: worst freshness | 4.5, 5.0, 4.5 (the load ended 2 s into the third) | 3.9, 7.0, 11.5 |
| share of inputs refused once or more: kills, pauses | 4.8%, 0.01% | 16.5%, 5.5% |

With a standby, the first acknowledgment came early, but further stalls of up to 3.2 s followed it.

**After a fix** (`7ed0643`). Warm was less fresh than cold in nearly every cell above. Each change of members makes new successors, and we
suspected that their loads took the workers from live epochs. We did not profile it. Those loads now get at most half of a worker, and we ran the
warm pauses at 120,000 again. Other changes lie between the commits too, and the other runs were not repeated.

| | cold, from the first table | warm, before | warm, after |
|---|---|---|---|
| pause: acknowledged | 1.6, 1.9, 2.8 | 1.9, 1.3, 1.3 | 1.4, 1.4, 1.6\*\* |
| pause: fresh | 2.9, 3.3, 4.7 | 3.4, 4.2, 7.6 | 3.4, 2.5, 8.0 |
| pause: worst freshness | 2.9, 3.3, 4.7 | 3.5, 4.1, 7.0 | 3.4, 2.4, 2.2 |
| cores busy; heap; resident memory, at the end | 5.3; 7.9 GiB; 14.9 GiB | 6.1; 12.9; 21.2 | 6.1; 11.6; 21.5 |

\*\* Some writes were saved throughout this pause. The time is that of those held up. Its 8.0 s comes from two later peaks of 2.1 s.

## Wrong guesses

- **We took 200,000 events/s for the sustained rate.** On new processes it held and 240,000 did not. Then we saw each node's CPU use
  halve after 45 to 60 s at a constant load. On one node, the C2 compiler's thread took 35 s of CPU in the first 80 s, two fifths of the
  process's total. After two minutes of load the same machines sustained 340,000. So the first table is at about 35% of the rate.
- **We blamed the cost of a restart on its rosters,** of which there were 11 to 14. But a cold cluster makes about as many when a paused
  node returns, and stays under 2 s. What differs is that a restarted node gets its shards 6 to 12 s after its start, with its code
  not yet compiled, and every epoch waits for it.
- **Our first rolling restart was not one.** Each node waited by itself for a whole cluster, so three stopped at once, and later two. Freshness
  reached 36 s and 7% of the inputs were refused, with the right answers. Only its first two restarts were alone: 1.8 and 1.5 s without acknowledgments.

## The choice

**Cold stays the default.** A standby costs about half as much heap again, and up to 15% more CPU, all the time, and memory is what limits these
nodes. At 120,000 events/s and up to 13 million rows, cold met the goals in five faults of six. Before the fix, a standby made freshness worse.

The case for `--standby` is large state. The cold pause in acknowledgments grew with the state in all four runs, and the warm one stayed under
2 s in all five. Since the fix it also gave the better worst freshness at 9 and 13 million rows. That rests on one run, at a low rate. If it holds at 200,000
and with more state, the default deserves another look.
