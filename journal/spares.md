# Spares: all three replicas run the shard

## The problem

On 800 nodes, [1,290 of an epoch's 1,477 ms](where-the-time-goes.md) were waits for the last sender or relay of the round before, while two thirds of the cores were idle.
And a killed owner's shard was replayed from the last checkpoint, which took 12 s at the customer's true size. Two of each shard's three nodes only kept its files.

This is the third stage of [the design for 800 nodes](what-the-redesigns-agree-on.md). [The manual](../docs/internals/runners.md) describes the result.

## Options

| option | outcome |
|---|---|
| The standby as a permanent migration replica | Argued. No replay, but the owner feeds it, so it can never be first, and it starts over when the owner dies |
| Spares that only listen: owners send them the last hop | Built, as two changed conditions. It cost as much CPU as racing, and hides no slow node |
| A new kind of trees, whose places are shards with three hosts | Argued. Every caller of `Grid` would change at once, and small clusters would need the old kind too |
| **Each spare has a copy of its owner's trees** | Built. `Trees` gained about 70 lines, and the owners' messages are as they were |
| Send to one runner, and ask the others after a wait | Not built. A spare needs every last hop anyway, and the relays' copies cost too little to measure here |

The chosen one has a property that made the rest simple: **the owners need no spare.** So a spare may skip any message, a lost one needs no roster, and every kind of trouble has one cure, which is to start over from a checkpoint.

## What it gains

`LatenessTest`: 19 simulated nodes, six shards and two hops. A bystander's wait for its result, in ms, as the median and the longest.

| the bad node | before | with spares |
|---|---|---|
| none | 33, 60 | 32, 57 |
| an owner whose rows take 1,000 times as long | 74, 137 | **33, 60** |
| an owner whose whole CPU is 150 times slower | 156, 242 | 105, 188 |
| an owner with a slow link | 234, 297 | 196, 271 |
| a follower whose whole CPU is 150 times slower | 38, 64 | **121, 177**, for 3 s |
| any node that is paused for 400 ms | 48, 426 | 48, 425 |

A slow worker no longer shows. A slow event loop or a pause still does, because the owner alone closes its epochs, and that is the takeover's to remove.

With pauses everywhere, racing gains more. In a simulation of 81 nodes and three hops, every node but the bystander's was paused for 20 to 100 ms about every 2 s. The log was wide, and guests were still waited for.
With the spares resting, two seeds had medians of 200 and 216 ms, and longest waits of 489 and 579. With them running, both medians were 157, and the longest waits 343 and 392.
Once no epoch waited for a guest, the same runs gave 101 and 121 (314 and 347) with resting spares, and 91 and 94 (270 and 290) with running ones.

**One case got worse.** A follower's event loop now relays, and every commit waits for that loop until the log is wide. So a spare whose ticks are late for 3 s rests, and tells its senders. `SparesTest` shows a median under 60 ms after that.
With the wide log and late guests that case is gone, and `LatenessTest` holds it to the bounds of no fault.

**An owner that can never keep up** still sank the cluster, since it judges writes and stretches its epochs. With rows 2,000 times slower on one owner, writes were refused, and the rule for slow nodes did not fire, because that node got all its CPU time.
A spare that stays ahead is better evidence than any reading of the CPU: it has the same rows and the same hot keys. Such an owner now hands over after 6 s, and the longest wait was 768 ms. Its workers must also cost more than other owners', or reads, which only owners serve, could mark them all.

**A killed owner, on real processes.** Three pairs in turns, on four cores of a busy machine, with right answers:
`stalls.py --nodes 7 --grid-width 32 --heap 900m --views 1000 --rate 8000 --warm-up 25 --seconds 10 --phases quiet,kill-owner`, with seeds 3, 4 and 5.

| the bystander's p99, ms | no spares | spares |
|---|---|---|
| in the 10 s of the kill | 1,073, 1,529, 2,029 | **647, 637, 603** |
| with no fault | 206, 346, 248 | 447, 308, 242 |
| cores for each node, with no fault | 0.25, 0.30, 0.25 | 0.32, 0.38, 0.33 |

Resting was turned off, and the cores were 75 to 95% busy. That state fits in memory. The customer's true size was not run.

## What it costs

`stalls.py --nodes 13 --grid-width 2 --heap 400m --views 150 --rate 1000 --seconds 15 --warm-up 20 --seed 2 --phases quiet,quiet`, one run each on four cores of a busy machine, with resting turned off. Answers were right.

| | cores for each node, in the two phases |
|---|---|
| no spares | 0.121, 0.096 |
| spares that only listen | 0.166, 0.141 |
| spares that race | 0.171, 0.140 |

That is about 45% more. Other programs shared those cores, so the waits say little: the bystander's p50 was 105 to 120 ms with no spares, and 129 to 141 with them.
Where all nodes share a few cores there is no slow machine to hide, so there spares only cost. They therefore rest on a machine that is over 80% busy.

On 216 simulated nodes with three hops, a node sends 59 messages in an epoch of writes, where it sent under 22. A spare skips a hop if the owner's own part of it has already come, since the owner has then sent the rest too.

A view that stops its process now stops all three of a shard's nodes at once, and not one after the other. No data is lost by that, but the cluster then has a cold start.

## What we got wrong at first

- **Halts are not only a matter of right answers.** A message with a halt is right by itself, so mixing runners is safe. But if the owner floods and a spare does not, the spare's changes can reach a subscriber first.
  That subscriber is then past the rows which the owner keeps, and its subscription ends instead of going on after the rebuild. So a spare sends nothing in an epoch that comes within a quarter of its bound.
  An owner whose disk was nearly full had a far lower bound, and its subscribers still ended, so it now tells its spares that bound. What is left is an owner with under a quarter of a spare's heap.
- **A new routing term would have cost every spare its state.** Owners resent only what owners lacked, and left out the other shards' rows. Spares now say what they have heard, and the owner says which resent rounds are incomplete.
- **Starting over at every halt** is what migration replicas did. With spares, one careless view would have emptied every spare's caches. A copy now waits 3 s for the suspension.
- **Feeds for nodes that have left** were filtered only on owners, and 17 of 60 seeds failed on it. Both kinds of runner now share `ExchangeRules`.
- **All spares of a machine would have rested at once,** and started again at once. Each now waits a random time, and standbys go last.

## Checks

With guests, every seed compares the stores of all runners at every cut (`RUNNERS_AGREE`). 450 such seeds, over all workloads and faults, passed before this landed. `KeptRowsTest` gives each runner its own tiny limits.
`dunlin chaos` passed on nine real nodes with spares, through ten faults (seed 6101). Four tests were seen to fail without their rule: a halted spare's silence, its silence near a flood, the owner's bound for its disk, and the handshake's report of what spares have heard.

## Small clusters: tried, and not adopted

Where every node owns shards, a place in the grid is a node, and no other node has all its shards. So nothing can race there, and a copy only saves the replay.
`58a924b6` runs an owner's standbys as migration replicas. It adds one every 3 s while the node is under 60% busy, and drops them over 75% or when recent changes near their limit.

Five simulated nodes lose one, 1.8 s after a checkpoint (`StandbyCopiesTest` in that commit). A bystander's waits from then on, in ms, as the median and the longest:

| cost of a row | warm standbys | copies | copies that ran |
|---|---|---|---|
| 0.4 ms | 28, 578 | 36, **224** | all, or nearly |
| 0.8 ms | 138, 1,334 | 185, **537** | they started and stopped |
| 1.2 ms, an overload after the kill | 2,203, 2,622 | 2,158, 2,568 | almost none |

One pair of real runs had four nodes of one core and two shards, 1,000 views and 8,000 events/s, on four cores of a busy machine. Answers were right. We did not record how many copies ran.

| with no fault | warm standbys | copies |
|---|---|---|
| result p50 and p99, ms | 80, 162 | 103, 225 |
| events per CPU-second | 4,995 | 4,150 |

So copies took 60% off a failover, and made every other result about 30% later. A copy's slices queue on the same threads and cores as the owners' own.
The highest rate of five large nodes was not measured, and the rule flaps near its bounds. Small clusters therefore keep their warm standbys, and `WarmStandbys`, `Mirror` and `MirroredSteps` stay.
To go on from that commit, first run copies on threads of the lowest priority, and then measure five nodes of six cores at 400,000 events/s and at their highest rate.

## Where this stands

Built: spares wherever there are guests, the race, halts, catching up, resting, and the hand-over of an owner that falls behind. These are not:

1. **Measuring on separate machines.** Every real run above shared four cores, where racing can only cost. A node of 800 will have about 60 links, where a guest had three or so, and nobody has timed their TLS handshakes at a start.
   At the true size an owner uses 0.66 cores, so ten nodes on eight cores will pass 80%, and some spares will rest.
2. **A spare that falls behind loses its caches.** It becomes a new warm standby, and refills them. To keep them, a worker must stop exactly at a cut and pass its `LsmTree` and `Flow` to a `CacheWarmer`, dropping the caches that warming does not update.
   `WarmStandbys` could then be a state of `ShardReplica`. An owner that hands over also starts again from nothing.
3. **Builds do not give way to spares.** A build that keeps a machine over 80% for 10 s makes spares rest.

A change of owner used to begin a routing term too. [It no longer does](terms-that-outlive-owners.md).
