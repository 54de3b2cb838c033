# Late guests

## The problem

A host closed an epoch only once each of its guests had agreed, and guests were part of the routing term. So two thirds of a large cluster could stop all of it without holding a row.
In the simulator, a pause of 400 ms on a guest with no data made everybody's results 426 ms late. On [800 real nodes](where-the-time-goes.md), asking the guests took 6 ms at the median and 103 ms for the last host.

The agreement did more than fetch writes. It kept every guest within one epoch of the cluster, and reads, grants, feeds, clocks and the proof of a majority all relied on that. [The manual](../docs/internals/membership.md#guests-and-hosts) has what replaces it.

## What it gains

`LatenessTest` has 19 simulated nodes. These are a bystander's longest waits for a result, in ms, while a guest with no replica is harmed. With no fault it is 57.

| harm | the test's bound before | measured after |
|---|---|---|
| a slow link | 160 | 56 |
| pauses of 400 ms | 500 | 57 |
| frozen until it is voted out | 1,500 | 58 |
| killed | 500 | 58 |

A follower is a guest too. With [the wide log](wide-log.md), its six harms gave 59 to 61 ms, where the bounds had been 160 to 1,500. That was measured together with [logging first](log-first.md), which has 60 ms with no fault.

On real processes, `stalls.py --seed 91611 --nodes 13 --views 60 --rate 400 --seconds 20` gave these p99s of a bystander's results, in ms. Each build ran once, on four busy cores, with right answers.
The new one has the spares and the wide log too.

| phase | format 8 | now |
|---|---|---|
| quiet | 222 | 236 |
| a guest with no replica pauses | 772 | 210 |
| a follower pauses | 632 | 215 |

## Choices

Only the first way of each was built.

- **A guest asks its host.** A lease would save the round trip, but safety would then depend on clocks.
- **Statements ask, and definitions do not wait.** A definition could return only once every guest has it. Statements would then be free, but each `CREATE` and each large write would wait for the slowest machine.
- **A statement binds first and asks afterwards,** so one that needs no catalog works on a node that is cut off. A pipelined batch asks once for all the bytes that have come.
- **Bulk writes do not ask.** The host compares catalogs when a batch arrives, which costs no round trip unless a definition has just come.
- **A guest pushes its writes,** at most ten times in an epoch. If the host asked for them at the close, they would always miss that round.
- **The host follows from the guest's number.** It was the owner of a shard that the guest follows, which saved a link. But replicas move within a routing term, and two relays that disagreed on a host would lose a feed's rows in silence.
  Ranking the guests would balance the hosts better, but each failover would then move nearly all guests to new links.
- **A full window drops feeds, and not the session.** Ending the session would resend every write of a guest that is already short of CPU.

## What the term had been doing

A new routing term had cleaned up after every guest. Each of these now has its own rule:

| left behind | now |
|---|---|
| a voted-out guest's pieces on their way | owners drop them by the session's roster |
| a reservation, which held the epoch for 10 s | dropped when the guest leaves, and short for small commits |
| the old process's higher tickets, which made a new one's reservations look like late copies | forgotten when it leaves |
| a long read that waits for the guest to take a part | dropped when it leaves, and withdrawn in the next session |

## Wrong guesses

- The first build acknowledged nothing after a failover. A write's proof of a majority waited for an answer from the old session.
- A starved spare used to slow the cluster down to its own pace. Now its event loop fell ever further behind, and took too few samples to notice that it should rest. Three late ticks in a row now show it.
- An owner that hands its shard over becomes a guest with no change of tenure. If it is paused at that moment, it still takes its catalog for current. So definitions do wait for one thing: that each guest has attached once in the term.

## Checks

470 seeds with `--guests` passed, from 100,610,000 on: 100 with `--streaming`, 100 with `--banking`, and the rest mixed. 60 of them had the spares, and none the wide log. `dunlin chaos` has not been run.
**Open:** seed `100690031 --guests` fails at `1807a0abe`, and passes before late guests. A subscriber stays at one version for good, after a guest is voted out and returns. It is not diagnosed. A guest's new session is in the same term, so look first at what a new term used to reset: `Feeds.resume`, `ScatterGather.resend`, `Guest.follows`, and `Guest.answer` dropping a reply.
One build had four shortcuts on purpose: no inquiry, no check of a batch's catalog, no window, and 10 s for a small commit. `LateGuestsTest` failed in the case for each. Its case for a subscriber's snapshot passed even so, since a new feed waits for the host anyway.

## What it costs

A SQL statement on a guest waits for one round trip to the host, and a fresh read for two. Each guest has one more link.
Pushing costs messages: before the spares, `EpochCostTest` counted 23.2 for each node and epoch, where it had 19.4. A busy guest has since stopped asking for versions.
A guest that is always slow still holds its commits' epochs open, for as long as its attempts need. Running the commit on the host would end that.
