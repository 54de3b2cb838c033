# Fewer frames and wake-ups

**Problem.** Sockets, syncs, the gateway and the event loop were said to take 11 µs of an event's 37. Among 120 nodes the event loop took 0.11 of a node's 0.3 cores.

**What we learned.** That cost is nearly all fixed. A thread that wakes has cold caches: taking a write of 26 rows cost its session over 200 µs, and a stream over an empty list showed in the profile.
The 11 µs had been measured at 120,000 events/s. At 1,050,000 these threads take 2.5 µs, with or without the changes to small clusters below.
Each group of changes saves about a tenth of the fixed cost. **They do not halve the event loop.** [Fewer owners](fewer-owners.md) gained far more.

Unless it says otherwise, a figure is one run on four cores of a busy virtual machine (AMD EPYC), shared with the generator, without TLS, and with right answers.

## Large clusters

Nine nodes on two hops, with 3,000 views, epochs of 120 ms and a writer for each, at 12,000 events/s. We listed the messages in every frame.
An epoch had 15 messages on each link, and needs five frames: the writes, and four depths of the plan. It took 7.9, since messages of one depth left a millisecond or two apart.

| change | for each node | before | after |
|---|---|---|---|
| `BatchingSender` holds a shard's messages until its worker pauses, or for a tenth of an epoch | frames for a link and epoch | 7.9 | 5.3 |
| That, and `Arrivals`: a routed write does not wake the event loop | its wake-ups a second | 289 | 253 |
| A Java client's answers are flushed without a wait | wake-ups of the sessions' thread | 226 | 189 |
| Loops in place of streams in each turn | the turn's share of all samples | 4.1% | 3.4% |

The changes ran together, and the second build had other work too. The event loop used 61.5 and then 62.5 ms a second, while unchanged threads became 11 to 16% dearer. So we put the gain at about a tenth, and only the counts are sure.
Revisions took 158 and 147 ms at p50. A worker that never pauses, as in a storm, now delays other views by the whole hold at each depth. That was not timed.

## Small clusters

Three nodes of six shards with a link thread, under the three core queries, at 40,000 events/s with epochs of 30 ms. The settings took turns of 3 s in one run, six times each. Each row adds to the one above.
CPU is that of the event loop, links, log, sessions and workers. A run with five equal settings differed by up to 6% in CPU and 1.5% in switches, so no single row's CPU is proof.

| | CPU, ms a second | context switches | acknowledgment p50, ms | last result p50, ms |
|---|---|---|---|---|
| before | 488 | 5,807 | 17 | 42 |
| The disk's writer wakes once for a sync, not up to three times | 479 | 5,703 | 16 | 40 |
| A node's replies to one write share a frame (`WaveReplies`) | 472 | 5,478 | 16 | 40 |
| A node closes an epoch when it sees the close in a log that it follows | 459 | 5,324 | 16 | 39 |
| Not kept: 10 ms between the syncs of waves (`fd041195`, `try/sync-gap`) | 440 | 5,015 | 20 | 42 |

The last row would save under 1% of a loaded node, for 3 ms of every wait. The first change lets the last seal reach its file up to 20 ms later. The second can hold a reply for 3 ms.

**The link thread.** In one cluster, two nodes with that thread used 165 ms a second in it and the event loop, and two without it 142. So it now starts at 8 cores, where it started at 6.

## At the highest rate

Five nodes of 6 cores on a quiet machine of 32, with `--history 2000000 --ramp 20s --warm-up 12s --for 25s` and the seeds 77151 and 77152.
`c7edef4e` has the changes to small clusters and the [median pace](epochs-paced-by-spare-cpu.md#later-changes). `fa6010a7` (`try/without-fewer-wake-ups`) is the same without them. They ran in turn, once at each rate.

| events/s | commit | revision p50, p99 (ms) | refused | events a CPU-second | cores of event loops and links |
|---|---|---|---|---|---|
| 900,000 | `fa6010a7`, on a busy host | 4,066, 5,736 | 60% | 39,662 | 1.33 |
| | `c7edef4e` | 179, 352 | none | 41,546 | 1.60 |
| 1,050,000 | `fa6010a7` | 490, 2,832 | none | 46,873 | 1.73 |
| | `c7edef4e` | 257, 1,229 | none | 45,007 | 1.56 |
| 1,200,000 | `fa6010a7` | 6,308, 8,352 | 4.8% | 44,809 | 1.52 |
| | `c7edef4e` | 6,380, 9,256 | 1.9% | 41,077 | 1.17 |

Only `c7edef4e` sustained the first two rates, but the first pair does not compare. **No gain in CPU shows here,** and the last two pairs suggest a loss of 4 to 8%. No event loop used over a third of a core.

## What did not help

- **The write route on one hop** (`e1579e81`, `try/route-on-one-hop`). Five nodes of six shards at 100,000 events/s had 2,017 wake-ups a second in place of 3,420, and a quarter of the writes to the log.
  But they did 34,039 events a CPU-second against 34,266, with a busier compiler, and a revision's p50 rose from 52 to 72 ms.
- **Keeping a prepared statement's plan** was not built. Binding took about 0.35 ms of a statement, and it folds the parameters' values into the plan.

## The search for stalls

We sampled the stack of every task that took a worker or the event loop over 8 ms of CPU, on three shards with a million cards. Under steady load none took 30, except the last of these:

| task | ms | |
|---|---|---|
| One slice of a subscriber's first snapshot of an aggregate | 240 to 340 | It did not recur in two runs on later code |
| Writing a catalog snapshot, on every node's event loop at once | 130 to 160 | Still so. It comes once, 100 epochs after many definitions |

The stalls of 1 to 3 s did not occur in three runs of `3dc71868` at 600,000 events/s, whose longest wait was 383 ms. Their cause is still unknown.
