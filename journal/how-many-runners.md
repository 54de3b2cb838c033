# How many runners

## The problem

Four runs of [800 real nodes](where-the-time-goes.md#what-stands-in-the-way-of-800-nodes) with three runners for each shard fell behind, where the release with one runner had a p99 of 2,136 ms.
A node used three times the release's CPU, and each machine's tunnel was 80% busy. Spares are most of that. But they are also what hides a slow machine and a kill.

## What a node sends

These are 798 simulated nodes with three runners and a view three exchanges deep, for each node and epoch of about 190 ms (`EpochCostTest`, with a count by kind).

| kind | messages | frames |
|---|---|---|
| rows, between relays | 20.2 | 20.1 |
| rows, up to a relay, with the word to the spares | 9.6 | 7.6 |
| rows, down from a relay | 5.9 | 5.8 |
| the log: records, acknowledgments and commits | 8.0 | 6.7 |
| guests and hosts | 7.2 | 6.5 |
| spares' progress, calls, pings and the rest | 5.0 | 4.7 |

So two thirds of the frames are rows, and their number goes with the runners. The bytes do too. One compressed copy of an event's rows is 115 bytes: 24 for the write, 64 for the two largest exchanges, 19 for the others, and 8 for the feeds.

**A better codec would not help.** We took apart the 86 lanes of a recording, column by column. The large ones are ids, amounts and times, which are packed to within a few bits of what they hold. Only marks and a few outlying times are left, for perhaps a sixth.

## The options

Nine real nodes with TLS, on four cores, ran the full set at 9,000 events/s, while the number of runners took turns of 12 s. Answers were right. With three the cores were full, so that row includes many hedges, and the waits say little.

| runners | copies of a row | bytes an event | packets a second for a node | CPU without the compilers, ms a second | result p50, p99, ms |
|---|---|---|---|---|---|
| 3 | 9 | 2,259 | 667 | 306 | 470, 711 |
| 2 | 6 | 1,404 | 563 | 209 | 300, 624 |
| 1 | 3 | 783 | 476 | 161 | 229, 396 |

A kill of 5% takes all of some shard's runners in 3% of the draws with three, in half of them with two, and always with one. Results then wait for a replay from the last checkpoint.

| way to run fewer | verdict |
|---|---|
| The roster names fewer spares | Argued. With a tenth of the machines slow, both runners of about three shards would be slow for good |
| **The second spare rests while the first keeps up with the owner** | Built, as `-Ddunlin.runners`. It starts by itself when the first lags, rests, dies or inherits, and then stays |

A resting spare told all its neighbours so every 3 s, which is 111 frames among 800 nodes. It now waits as long as it has rested, up to 20 s.

## What 800 real nodes showed

One run had 200 machines of four cores and 1.5 million events/s, and the settings took turns of 45 s (`949899dbe`, parked). The first turn began before the ramp had ended, and the turns had different merges, so small differences mean nothing.

| runners | packets a second for a machine | MB/s | cores for an owner; a spare; one that rests | from the first close until half of the owners had the last feed, ms |
|---|---|---|---|---|
| 3 | 6,017 | 12.5 | 0.46; 0.39; 0.25 | 612 |
| 2 | 5,192 | 11.5 | 0.48; 0.43; 0.23 | 760 |
| 2, on the grid | 10,010 | 9.8 | | |
| 1, on the grid | 4,632 | 5.5 | 0.44; none; 0.16 | stalled for 6.8 s |

**Three runners stay the default.** Two save about 15% of the CPU and of the packets, and were no quicker: the slowest shards are those whose runners are all on busy machines. The release, with one, fell 5 to 25 s behind on the same machines.
We had expected two to win. We had also blamed the bytes, and the cost was in [the packets](convoys.md).

When the turns went from one runner back to three, on the grid, 532 spares started at once and the cluster collapsed. So the count can be set only at a node's start.

With two runners, `dunlin chaos` passed on nine real nodes, through a kill and two kinds of pause (seed 6111). Two seeds in seven of the simulator now have one or two runners.

## Checkpoints came in one burst

A checkpoint's copies are 224 bytes an event, and `Spread` paced them by the node's own saves. A guest has none, so all 532 guests copied at full speed, at the same moment.
That is about 6.5 MB out of each machine every 2 s, or 150 ms of its tunnel. We found it by reading the code. Now each guest waits for its turn within 0.6 s, and takes as long again to copy. A checkpoint is safe up to 1.2 s later for that.

Spares could save their own checkpoints and copy nothing. But encoding takes an owner about 45 ms a second at the full rate, going by the nine nodes' profile, and we put a copy at 20.

## Merges came in one burst too

All shards cut at once and grow alike, so all 800 nodes began the same merge at the same cut. Racing cannot hide what all three runners do together. These are three turns of one run, which differed in other settings too:

| turn | a node's merges, CPU-seconds in 41 s | the slowest epoch, ms |
|---|---|---|
| three runners | 0.1 to 0.5 | 2,100 |
| two | 0.5 to 0.9 | 1,653 |
| two, on the grid | none | 1,102 |

In the second, the slowest epochs fell where syncs and collections were most frequent. That is no proof, but merges need not be on time. Now a shard's replicas take turns, a third of 30 s apart, and a merge that waits for its turn only crawls.
The price is that a replica has up to six more segments for a while. Merges of over 128 MB last long anyway, and do not wait.

On nine real nodes, a merge of 0.14 CPU-seconds now ended after 4 to 12 s on different nodes.

A slower pace for all was only argued: on busy machines the merge would have become late, and then run at full speed everywhere at once.

## What did not help

- **One thread for the collector.** Among the 800, a pause of 20 to 34 ms had only 17 ms of work, and its two threads waited for cores. We gave four of eight nodes one thread, on four busy cores. The two of them that were as busy as the others paused for 29 and 32 ms at the median, against 23 to 25.
- **Fewer confirmations on the links** were only counted. We put them at 40 frames a second for a node of 800. Halving them needs longer timeouts, or more memory for each link.
- **The event loop's profile is flat.** On three of the 800, sockets and TLS had about 30% of it, zstd 16% and the trees 7%. No other item had a tenth.
- **Sending a relay's upper hops to only one or two of its runners** is in the parked commit. It was not timed among 800.

## The next run of 800

`44aa9b0cb` had all of this and several other changes, with three runners, on other machines. It held the load through a kill of 40 nodes, with nothing refused. No change was timed by itself there.
An owner used 0.41 cores and a spare 0.36, of which the compilers now took 0.05 and not 0.10. Only 26 of 504 spares rested, where 61 of 501 had.

Each node merged for about 0.3 CPU-seconds in the 45 s that we sampled, and the slowest epoch took 1,090 ms. For 15 s near the end, results were still some 300 ms later than usual, with twice as many collections. We did not find out why, and cannot rule the merges out.
