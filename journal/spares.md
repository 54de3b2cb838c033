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

**One case got worse.** A follower's event loop now relays, and every commit waits for that loop until the log is wide. So a spare whose ticks are late for 3 s rests, and tells its senders. `SparesTest` shows a median under 60 ms after that.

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
  That covers runners whose bounds differ up to fourfold. An owner whose bound is its nearly full disk can be further off, and such a subscriber then gets `SUSPENDED`, as it can after a failover.
- **A new routing term would have cost every spare its state.** Owners resent only what owners lacked, and left out the other shards' rows. Spares now say what they have heard, and the owner says which resent rounds are incomplete.
- **Starting over at every halt** is what migration replicas did. With spares, one careless view would have emptied every spare's caches. A copy now waits 3 s for the suspension.
- **Feeds for nodes that have left** were filtered only on owners, and 17 of 60 seeds failed on it. Both kinds of runner now share `ExchangeRules`.
- **All spares of a machine would have rested at once,** and started again at once. Each now waits a random time, and standbys go last.

## Checks

With guests, every seed compares the stores of all runners at every cut (`RUNNERS_AGREE`). 450 such seeds, over all workloads and faults, passed before this landed. `KeptRowsTest` gives each runner its own tiny limits.
`dunlin chaos` passed on nine real nodes with spares, through ten faults (seed 6101). Three tests were seen to fail without their rule: a halted spare's silence, its silence near a flood, and the handshake's report of what spares have heard.
