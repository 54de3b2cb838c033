# Relays

## The problem

With [spares](terms-that-outlive-owners.md), an owner sends each hop to all three runners of every place in its row and column. That is 37 frames a round among 40 shards, and 57 among 266, five times in each epoch.
On [120 real nodes](where-the-time-goes.md) the event loop was a node's largest thread, at 0.16 cores on an owner and 0.11 on a spare. Sockets, TLS and `epoll` took 43% of it.
A machine was also 13% busier than its nodes' threads explain, which we put down to its tunnel. So the machines were full, and epochs grew to 150 ms or more.

The rows are few. We counted what one shard sends in 100 ms, at 5,600 events/s under the 3,000 views:

| round | KB |
|---|---|
| the writes and the barrier | about 35 |
| the first exchanges | about 45 |
| the second, the third, and the feeds | 5 to 8 each |

Split 17 ways, most messages hold a few hundred bytes. The floor is one frame out of each shard and one into each runner: 4 for a shard and round.

## The options

Frames are counted for each shard and round among 266 shards, with each sender's word to its own spares.

| option | frames | hops | verdict |
|---|---|---|---|
| The grid of 7 × 7 × 6 | 57 | 3 | What we had |
| A grid of two hops | 97 to 115 | 2 | Kept for large rounds. It has the relays' links, so none has to be opened for them |
| Only owners exchange, and each passes the result to its spares | 19 | 4 | Argued. A spare cannot tell a stalled owner from a slow round, and among 266 owners some are always collecting garbage |
| One relay for all | 8 | 2 | Argued. It would pass on 12 MB three times in each round |
| One relay for each row of 17, in turns | 11 | 3 | Built first. It passes on about 0.7 MB, [which took too long](#what-real-machines-showed) |
| **The same with rows of 9** | **18** | 3 | Built |
| The same with fixed relays | 11 | 3 | Argued. Fewer links, but 16 nodes would need a third of a core more than the rest |

## Choices

**Large rounds fall back on the grid.** A backfill's step or a flood would put a whole row's rows on one node. We looked for a way to agree on the paths beforehand, and found none: the runners of a shard choose rows or partial sums each for itself, so they differ on the size.
So both ways carry the whole round, and nobody has to agree. A shard with a large part just begins on the grid, and its messages draw the others in.

**Relays call.** On the grid, the first hop of a barrier told a shard's neighbours to close. With relays an idle shard would hear nothing, and would close after 1 to 3 s. The calls cost about half a round's frames in each epoch.

**All routes have the same relays in an epoch,** so that the rounds of one depth share their frames.

## Wrong guesses

An owner's round used to wait for its own part, since that part never left the node. With a relay it can end first, on the part of a spare. Five cases of `LatenessTest` failed on that, until owners held such rows as spares do.

## What it gains

`EpochCostTest` has 216 nodes with no view, so two rounds in an epoch. Its counts include the log, the guests and the pings.

| for each node and epoch | messages | frames |
|---|---|---|
| three hops on the grid | 50.9 | 45.7 |
| relays | 25.7 | 22.8 |
| that, and the later changes on this page | 30.9 | 27.9 |

Among 798 simulated nodes with a view three exchanges deep, a node sent 35 frames in an epoch with relays alone.

## The close that everybody waits for

On 120 real nodes an epoch took 190 ms, and 84 of them passed before the barrier had arrived. The later rounds took about 25 each, since the spares race them. The close was not raced.
Owners on machines with 42% steal sent their barrier 25 ms after the median owner, and 70 ms after it in a tenth of the epochs. A spare could not help: it learnt of the commit from that same owner.

| option | verdict |
|---|---|
| Take the log over sooner | A takeover costs two round trips, and then requests wait until the owner has it back |
| Slow owners begin their close earlier | Argued. They cannot begin before the last barrier, so it comes to quick owners closing later. That needs a rule which reacts to load, and it would delay takeovers |
| **Keepers acknowledge a close to the spares too** | Built. The owner's machine then has to run once before the barrier, and not twice |

These are 96 simulated nodes on 12 machines, of which two had 42% steal and three 17%. Each row is one run of 12 s, with the same seed.

| | p50, p99, ms | frames for a node and epoch | takeovers |
|---|---|---|---|
| relays | 182, 321 | 38 | 162 |
| spares send 2 ms after a late owner, and not 8 | 178, 420 | 54 | 189 |
| **spares count the acknowledgments** | **166, 256** | 43 | 74 |
| both | 162, 290 | 59 | 98 |

We had expected the shorter wait to help, now that a spare's send is five frames. It did not.

## What real machines showed

**We had counted frames, and the machines paid for bytes too.** Two runs of 120 nodes, on different machines, had these totals on one machine, as means of both directions:

| | packets | GB | seconds of one thread of the tunnel |
|---|---|---|---|
| the grid, with two hops | 2.0 million | 3.9 | 70 |
| relays, with three | 1.3 million | 6.8 | 69 |

Two points fit 24 µs a packet and 5.6 ns a byte, and prove little. But the usual case was no quicker. Three hops to three runners make nine copies of a row, where two hops made six. On 800 nodes the grid had three hops as well.
On 800 nodes with relays, some machines' tunnels queued for hundreds of milliseconds. We found three causes in the code. None of the fixes was timed by itself on real machines.

| cause | fix |
|---|---|
| For a late owner both spares sent, and then the owner did too | The second spare waits twice as long, and a runner that has heard from another keeps its hop |
| A runner behind a queue asked for what was in the queue. All three runners answered, and a spare sent its hop to everybody | They say that they have it, and the asker fetches one copy if it still lacks it. The word waits in the same queue, so it needs no timer |
| With epochs of 372 ms a relay sent 9 MB at once. Rounds with many rows took 100 ms, and others 40 | Rows of 9, and the owners' copies leave first |

In the simulation above, where bytes cost little, the first fix gave 169 and 287 ms with 39 frames, and all three 170 and 257.

**Not built: fewer copies for a relay's spares.** Leaving out the second would save two copies of nine. But if 5% of the machines are queued, both runners of some relay among 30 are slow in 7% of the epochs. With three runners it is 0.4%.

**The next run of 800 had all of this, and still fell behind.** Its hosts took 11% of the median machine, where they had taken 2%, so the two do not compare. Epochs were 316 ms apart, and a round took 80 to 150 ms even with few rows.
We did not find out why. One guess is that a sender's word reaches its spares while its other messages still wait, so that nobody races them. Another is that among 30 relays some owner is late on nearly every hop, so each hop pays a spare's 12 or 24 ms. Relays have not been compared with the old grid among 800 nodes.

## What is left

- **An epoch has more than five bursts of frames.** Nine real nodes had about seven, since a worker's step can outlast the hold of `BatchingSender`. On 800, a relay also packed each large route by itself, and the later depths stayed apart.
- **A result still takes five rounds.** No round was removed.
- **The event loop's own work is flat.** Its largest single item, a sum over all kept rounds, had 3% of it and is gone.
- The gap between a large cluster's syncs may cost a close a little. Without it two simulated runs had medians of 162 and 170 ms against 166 and 173, and one had a longer tail. It stays.
