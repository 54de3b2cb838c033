# Stalls among 800 nodes

These come from the logs and the [trace](a-round-hop-by-hop.md) of one run of `949899dbe`, on 200 machines of four cores.

## The slowest close

Half of the closes were committed 25 ms after the first began, and 90% after 53. But the barrier came after 196 ms, and its three hops took 15. In 22 traced epochs, the last three shards nearly always had an owner that had closed late or heard its keepers late, most of them on machines with 20 to 58% stolen.
Their spares had learnt to be patient: 1.5 times the usual delay, up to three times a takeover. So those owners were seldom deposed, and never often enough to hand over.

That bound was [chosen among ten shards](slow-machines.md#late-closes), where a needless takeover showed. Among hundreds, some close is late in every epoch anyway.

| 48 simulated nodes, two machines with 50 and 58% stolen and links that stall for 30 to 150 ms | median, ms | p99 | takeovers a second |
|---|---|---|---|
| at most three times a takeover | 227 | 442 | 11 |
| **at most once** | **192** | **357** | 11 |

These are means over ten stretches of 2 s, in one seed. The second rule now holds from 16 shards on. A shard's only running spare also no longer waits for the turn of one that rests, which was not timed.

Where every machine's link stalls for 0.1 to 0.6 s about every 1.2 s, it may lose. The worst stretch had a p99 of 8.2 s, against 4.8. With 80% stolen from all machines it made no difference, and neither case moved a shard.

## 14 s with no fault

After the barrier of epoch 523, no owner closed the next for 1.4 s, half needed 2.5 s, and the last 4.8. Event loops and workers ran as usual meanwhile, and the collectors had twice their usual work. So every node was applying that barrier's control records on another thread.
No log said which. The likeliest is the snapshot of the catalog, which comes once, 100 epochs after the last definition or move. It takes 150 ms with 3,000 views on a quiet machine.

The next epochs held 5 s of load each, and took 5 s. So a stall of 4 s became one of 14.

With spares, such a snapshot is now taken after 10 quiet epochs, and only while no bulk writes come. Owners log a wait of 600 ms for control records, and whether a snapshot was among them.
**A cluster that never has a lull still stalls,** once its definitions since the last snapshot pass 4 MiB and that snapshot's size. Until then its nodes start more slowly. Writing the snapshot beside the epochs would need a planner that can be read while it changes, and was not built.

## Catching up

We expected that a backlog feeds itself through rests and hand-overs, since runners drift apart by seconds while they work it off. In the simulator it does not. All runners of one shard of 16 stood still for 16 s, on machines with 15 to 45% stolen.

| | spares that rested | p99 in the last 2 s of the catch-up, ms | writes refused |
|---|---|---|---|
| **as it was** | 7 of 32 | 2,582 | 2,048 |
| a lag that the backlog explains rests no spare (`90a2735a9`, parked) | 0 | 3,137 | 3,234 |

Both were level 8 to 10 s after the stall. A spare that rests gives its machine's other runners the CPU that they need. So only hand-overs discount the lag of the shard's quickest runner, and no simulation has shown that they need to.
The refusals come because the checkpoint was 22 s late by then.

Bounding the backlog that is let in was argued, and not built. A write's wait counts from when it was planned, so one that is held back is no less late.

## The next run

`44aa9b0cb` had all of this, with changes to the trees, the pace of epochs and the merges, and ran on other machines. So no gain below is that of one change.

| 800 nodes at the full rate | `949899dbe` | `44aa9b0cb` |
|---|---|---|
| the barrier has reached half of the owners, ms | 196 | 98 |
| the last owner's close is committed | 398 | 132 |
| rosters a minute with no fault | 12 | about 11, in batches of four |
| routing terms in a kill of 40 | 1, in a cluster that had already fallen behind | 0 |

**The guess about the snapshot fits.** It came before the load, in an epoch with 112 control records. 242 owners logged a wait for it, of 0.9 s at the median and 4.8 s at most. No such wait came at the full rate.

**Hand-overs did not stop.** 34 owners asked in the four minutes before the kill, none of them twice. They came in a batch every 21 s, and each batch took four rosters, of which one changes owners.

The kill's 13 promotions all went on from a running spare. The last subscriber's p99 was still 2.2 to 2.9 s for 15 s. The logs name no shard or route that all waited for.
The median was 1.3 s once the replace had begun, and 2.0 to 2.25 s from the kill until the roster, 2.4 s later. So the peak came before any promotion or copy. We suspect the shards that were left with one or two busy runners, but no trace spans the kill.
In the simulator, a shard whose only runner has 70% stolen gave all clients a median of 2.1 s at first, and then 0.5 to 1.1. Nothing hides that yet.
