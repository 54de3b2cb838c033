# Shadows: a planned move with nothing to replay

## The problem

A successor had only the shard's files. At the switch it replayed from the safe cut with empty caches, as after a failure, and every version waited for it. Under the 3,000 queries a node's return made results
10 s late, and a rolling restart 16 s, with 858,000 inputs refused.

The timeline of such a switch shows how little of that is protocol. On five machines the logs were open 40 ms after the roster, and the handshake was over at 50 ms. The replay of 18 epochs ended at 3,900 ms, and the
cluster had caught up at 10,100 ms. A cold shard runs at about the speed of its input, where a warm one needs a sixth of a core. With 10 million cards and a new process, that lasts for 20 to 30 s.
So no way to shorten the replay is enough. The cold half minute has to pass while the old owner still serves.

## Options

| option | |
|---|---|
| rehearse in private, and move one shard at a time | What we had ([terms](terms.md#moves)). It compiled the code and filled no cache |
| the old owner hands over its memtables and caches | Only argued. Every operator's cache would need a wire form, the shard would stand still while they travel, and the new process would still be cold |
| the trees deliver to two nodes, and the successor reads its own copy of the log | Only argued. A node with no shard has no place in the grid, a follower does not know what is committed, and its log is trimmed under a shadow that lags |
| **the owner streams all that its worker is given** | Built. The log's bytes travel once more for some seconds. In return the trees, the log and the handshake are unchanged |

The switch itself needed no new protocol. A shadow keeps what it would have sent, so to the handshake it is a shard that has lived through a change of routing terms. The halves of a split use the same stream, filtered by hash.

A shadow is ready when it has finished each epoch within 100 ms of its owner for a second. That one test covers caches, the compiler and a crowded machine, and replaced the rehearsal's guesses.

## What went wrong

- **Rows came too early.** The first version gave a shadow each route's rows as they arrived, and 12 of 100 seeds failed. The trees deliver a round only after the shard has sent its own part, and the stages rely on that.
  Now a shadow's sends release its deliveries.
- **Patience did harm.** A successor that did not keep up got its shard after 30 s anyway, cold, and results were 5 s late. A move for balance now waits five minutes, and a stop 50 s.
- **With no replay left, subscribers still waited,** once for 7 s through three switches in 5 s. Each switch left a gap in every feed, each subscriber fetched it, and the next switch interrupted that.
  Shards now send their last feeds again, a stopping node's shards move in one roster, and other switches are 2 s apart. These came together, so their shares are not known.
- **A read that was sent again could be lost.** It passed the worker's queue, and was then dropped with the last term's questions. That was as old as the lookups' express lane, and showed only when moves became frequent.
- **A shadow keeps up easily with an owner that is late.** So a move for balance came in the middle of a failover, and acknowledgments waited 8 s. Such a move now gives way while epochs are late, for 30 s at most. That was not measured again.
- **Growth waited for splits on the busiest nodes.** From 3 nodes to 20, each shard is larger than a node's share, so none moved until its old owner had split it. A large shard now goes to an idle node first.

Five machines of 4 cores, 3,000 queries and 10 million cards, at 180,000 events/s unless it says otherwise. Each row is one run with checked answers, on machines that differed.

| commit | p99 of a rolling restart | refused | |
|---|---|---|---|
| `c9bc3e8d` | 16 s | 858,000 | before shadows, at 120,000/s |
| `d7c1ce50` | 5.1 s | 0 | the first shadows, at 120,000/s and a million cards |
| `58e1aa69` | 16 s | 1.6 million | a sound node was marked as slow, which left three to do the work |
| `02412be5` | 0.82 s | 0 | with the changes above |
| `291224ac` | 14 s | 0 | at 240,000/s, five nodes 60 s apart. Each stop came before the last node had its shards back and its heirs were warm. The fifth ran out of patience |

## Slow nodes

A slow node used to keep one shard, so that it could serve its clients and measure itself. But a shard runs on one thread, and at 60% load that thread cannot keep up at a third of its speed. Now the node gives up all.
Nothing then shows when it is quick again, and nothing has to: its mark ends by time, and it gets back only the shards that it keeps up with as a shadow. The price is that its SQL clients must use another node meanwhile.

That made a false mark dear, and the rule gave them in at least six runs, each time for the worse. We had timed the workers by the clock, so that waits for a core count. On a sound machine that was only short of cores, a worker ran
for 23% of the time and waited for 48%, against 15% and 20% on the others. Asking for late epochs too was not enough, since a hot key makes them late. What tells the two apart is the process's CPU time: the busy nodes used over
half of their cores, and one that is stopped or throttled to a third cannot. So a machine whose cores all run, but slowly, is not found.

## What is left

A cold shadow gains little on its owner, since it must run the owner's short epochs one by one, on one thread. That sets the pace of a return, and decides whether a stop at a high load is noticed. Filling its caches
from checkpoints first, as a [warm replica](warm-replicas.md) does, is the next thing to try. Draining 15 of 20 nodes at once made results 4 s late, and we did not find out why.

## Copies

A stand-in for a node that was away for 15 s had copied its shards at full speed by then, just while the heirs replayed, and the returning node then copied others. Now a copy under load starts at an eighth of the rate and doubles
every 15 s while the node is on time. A node that returns takes its places back from stand-ins that are still copying. Neither was measured alone.

## Can the checks fail?

We planted these bugs one at a time, and gave each up to 100 seeds.

| caught by | bugs |
|---|---|
| one of the first 20 seeds | a stream claims the epoch that was open; a half gets both halves' rows; a shadow opens before its stream covers the cut; frames are taken as they come; a streamed barrier lacks its notices; an old owner keeps its shard as a shadow; a feed is sent again without its rows |
| one of the first 60 | a second stream is taken for the first; a shard streams before it is open |
| `ResidentTest`, written after the seeds missed it | a shadow drops deltas that are not safe yet |

No test makes a meter halt an operator in a shadow alone, for which the shadow starts over.
