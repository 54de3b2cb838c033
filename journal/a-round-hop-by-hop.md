# A round, hop by hop

## The question

On [800 real nodes](where-the-time-goes.md#what-stands-in-the-way-of-800-nodes), each of an epoch's five rounds took 130 to 190 ms, at a median round trip of 10 ms. Which messages does a result wait for, and where does their time go?

## The trace

In one epoch of 11, each runner and link notes its steps in a flight recording. `critical_path.py` begins at a delivery, finds the message that completed its cover, goes to that message's sender, and so on back to the close.

| part of a hop | from, to |
|---|---|
| close | the epoch's first close anywhere, to this shard's |
| commit | that, to the runner's part of the first round |
| worker | the last rows that it needed, to its part of the next round |
| hedge | a spare's wait for its owner |
| packer's queue, pack, loop's queue | to the thread that folds and encodes, its work, and back to the event loop |
| link | the rest of the loop's turn, compression, and the links that are written first |
| wire | TLS, both kernels and both tunnels, by clocks that are good to about 3 ms |
| socket | from the last data that the receiver's kernel got, to the read |
| take, decode | the receiver's work on the message, and on the whole delivery |

A killed node loses its recording, so the paths through it are missing, and those that are left may be the quicker ones. A route is taken to need another if it nearly always follows that, so some of a worker's time may be counted for the wrong round.

## What 800 nodes showed

This was `949899dbe`, with settings that took turns. It had 200 virtual machines of four cores with four nodes each, and 1.5 million events/s. The hosts took 5% of the median machine, and 28% at the 90th percentile.
With the default settings, epochs were 271 ms apart, and half of the owners had the last changes 600 ms after the first close.

**The hops were not the cost.** The barrier's three took 15 ms together, and a message spent 3 ms on the wire at the median, and about 60 at p99.
These are the means of seven paths to a typical owner, in ms. The second column has four paths of a turn with two runners for each shard.

| part | three runners | two |
|---|---|---|
| the slowest shard's close and commit | 259 | 152 |
| the slowest worker of each later round | 247 | 190 |
| wire and socket, over about 14 hops | 139 | 217 |
| link | 55 | 30 |
| packing and decoding, with their queues | 100 | 134 |
| hedges | 31 | 23 |

So few paths show only the order of the parts. The steps of all 143 epochs agree on the first: the median shard had sent its barrier after 25 ms, and half of the owners had all barriers after 196.

1. **Every epoch waits for the slowest of 266 closes.** That owner was mostly on one of ten machines whose hosts took 30 to 58%, or in a collection. A takeover ended the wait only after 120 to 240 ms.
2. **The slow workers were on full machines.** A tenth of the machines were under 20% idle, some with little stolen time and slower processors. Their spares rested. So a shard whose owner was there had one quick runner at best, and some had none.
3. **The median machine was 68% busy.** An owner's event loop ran for 15% of the time, and waited for a core for 20%. The compiler still took a tenth of each machine.
4. **The writes went both ways in nearly every epoch.** The median shard's part was a third of a relay's limit. But one of 266 was over it, and that sends the round along the grid too. The grid had 30% of all messages, with the largest exchange.
5. **A hop was sent 1.4 to 1.6 times,** but for the way up to a relay. For a third of the repeats, the other runner's word had come while the rows were being packed.
6. **An owner on a starved machine got each result 150 to 200 ms after the others,** in its wire and its socket.

### Short epochs gained nothing

Epochs shrank whenever the median machine was under 65% busy, and grew again about 20 s later. These are the times to finish at the full rate, by the median length of the last eight epochs.

| turn | epochs' length, ms | count | time to finish: median | 90% | longest |
|---|---|---|---|---|---|
| two runners | under 250 | 107 | 821 | 1,261 | 1,653 |
| | over 310 | 15 | 755 | 1,129 | 1,153 |
| two runners, no relays | over 310 | 108 | 672 | 902 | 1,102 |

Half as many rows should finish sooner, and they did not. We take it that the full machines queued. That is not proven, since a slow epoch also makes the next one long. The last row also had no relays, and no merge of stored files fell into it, where all nodes merged at once in the others.

## What we changed, and the next run

`44aa9b0cb` ran with the defaults on 200 other machines, whose hosts took about as much: 4% of the median one, and 25% at the 90th percentile.
It also had quicker takeovers, [convoys](convoys.md), and copies and merges in turns, and its compiler was less than half as busy. **So no change was timed by itself,** and the last column has only what the counts show.

| change | in the next run |
|---|---|
| With spares, an epoch lasts at least half the median time to finish, up to the old limit | It set the pace: the median machine was 59% busy, and epochs stayed near 190 ms, where the old rule would have shortened them. We have no run without it |
| A relay takes four times as much of the write route as of others | The counted messages had no write on the grid, where those had been 15% of all. Shorter epochs helped, but some shard's part was over about the old limit in 5 of 19 traced epochs |
| A runner keeps a hop that a mate has sent while it was packing | Of 158 times that 100 hops between relays were packed, 18 were overtaken, and so not sent |

| ms since the first close, as medians over the epochs | first run | second |
|---|---|---|
| between epochs | 271 | 194 |
| half of the owners have the barrier | 196 | 98 |
| half have the last changes | 612 | 451 |
| the last one has them | 767 | 501 |
| half have them, in the slowest 1% of epochs | 2,047 | 1,074 |
| packets that the median machine sent in a second | 6,400 | 4,400 |

The first run's sample includes the last 9 s of its ramp, with quicker epochs, and the step to the full rate, with its slowest.

**No part stands out any more.** Nine paths to a typical owner took 465 ms on average.

| part | ms |
|---|---|
| the slowest close and commit | 77 |
| the slowest workers | 109 |
| packing and decoding, their queues, and convoys' waits | 130 |
| wire and socket | 88 |
| link | 39 |
| hedges | 23 |

A result also waits for up to 50 ms in its client and 194 in the open epoch. **So a p99 of 500 ms is out of this design's reach on such machines.** These are what we would try next:

- **The largest exchange now fits the relays, and holds up the small ones there.** On a relay's one packer they waited 12 ms at each hop on average, and 30 in a tenth of the paths. Several relays for that route alone would now pay.
- **Twice in 45 s the median worker was two to four times slower for about a second,** with no more rows than usual in the one such epoch that was traced. All runners share that, so racing cannot hide it.
  The second time, the first step of every shard took about 200 ms, in the epoch after a hurried one. We suspect a change of the plan, and did not find the cause of either.

## What we did not keep

**Three relays for each row** (`f5508869f`). Before the run we blamed a relay's burst: nine shards' rows to three runners are 3 MB, through one tunnel. So the relays of a row shared out the other rows, which cut the burst to a third, for two thirds more messages.
It passed the trees' tests of right delivery, and never ran on machines. The trace showed that the heaviest routes had already left the relays, and that a tunnel pays for packets far more than for bytes.

**The same for heavy routes alone,** in place of the grid, would take 25 frames for 95, and half as many bytes again. We put the gain at 1% of a machine, and did not build it.

**Slow owners could close early,** without calling the others, when the last barrier has left them time. That might gain 100 ms, and nothing against a collection. It was not built.

**The simulator at full size.** `CrowdedCluster` with 798 nodes took 77 s to start, and had not run its 10 s of warm-up four minutes later. It also has no tunnel that a machine's nodes share.
