# A log that commits on any four of seven

## The problem

A commit needed all three replicas, so every epoch waited for the slowest of 800 disks, links and event loops. [On real machines](where-the-time-goes.md) the last owner's logging took 150 ms, against 21 ms for the median one.
In the simulator, one follower whose syncs take 200 ms makes everybody's results 322 ms late, against 33 ms. That is too little to be voted out for.

[The rule](../docs/internals/log.md) is now: any four of seven keepers commit, and a new owner hears four veterans or else everybody. This entry has the choices behind it.

## What it gains by itself

These are a bystander's waits in `LatenessTest`, as median and longest in simulated ms, on 19 nodes. Both columns are the same code, with a quorum of three and of four.

| one follower has | three of three | four of seven |
|---|---|---|
| no fault | 33, 58 | 33, 60 |
| syncs of 200 ms | 322, 607 | 33, 59 |
| a slow link | 129, 173 | 83, 114 |
| pauses of 400 ms | 49, 425 | 49, 426 |

A follower is also a guest, and when this was measured every epoch still waited for every guest. So the slow link fell only to a mere guest's figure, and pauses not at all.
An owner with a slow CPU got worse, from 155 and 240 to 165 and 284, since it sends to six keepers and not two.

On real nodes it gains nothing until guests may be late, and late guests gain nothing in a pause without it. These are a bystander's p99 of results in `bench/stalls/stalls.py`, in ms, with `--seed 7061 --rate 600 --views 100 --seconds 20 --warm-up 20`.
Each column is one run, on four cores that were 76 to 91% busy, mostly with other programs. So the first row shows the noise. The answers were right.

| a follower is | format 8's release | spares, four of seven | spares, late guests, three of three | the same, four of seven | the same, five of nine |
|---|---|---|---|---|---|
| undisturbed, just after the warm-up | 347 | 504 | 234 | 504 | 325 |
| stopped for 40 ms of each 60 | 267 | 253 | 282 | 222 | 243 |
| paused for 300 to 800 ms | 721 | 738 | 752 | **235** | 299 |
| killed | 621 | 618 | 446 | **273** | 245 |
| *a node's cores during the pauses* | 0.093 | 0.100 | 0.095 | 0.104 | 0.108 |

These runs cannot tell five of nine from four of seven. The default is the cheaper one, and the larger one's gain in a mass kill is only computed.

## Choices

**Which quorum.** Two disks may be old or empty, so a write needs three copies, and a recovery must hear n − w + 1 keepers that have not restarted.
When a random 5% of 800 nodes die, some shard is left waiting in 3.2% of kills with three of three, 12% with three of four, 26% with three of five, 6.9% with four of seven, and 3.7% with five of nine. Those are computed.
`-Ddunlin.logQuorum=5` gives five of nine, and 3 gives three of three. A running cluster moves between them by the steps that widen and narrow a log.

**Where logs are wide.** Only with guests, since elsewhere every node owns a shard and holds up the epochs anyway. Nine members leave two to replace failed keepers.
With two to six machines, some would have two keepers, and the loss of two machines could leave three veterans where three of three goes on. So those clusters stay narrow.

**Zones.** Any four of seven could lie in two zones, where the replicas span three. So a commit must span as many zones and machines as the replicas, and each replica's zone gets a second keeper.
The price is that two slow keepers in one zone can hold up a commit.

**Veterans are in the roster.** A keeper cannot tell by itself that it is one: it may have skipped the rosters in which it left and came back. The roster must also know, to say whether a shard is active and whom it waits for.
So a witness reports as a replica does once it is complete. The cost is one more roster after each change of keepers.

**Witnesses learn before they count.** If a log widened as its witnesses were seated, it would have three veterans and need four. Any one death in the next second would then stop the shard.
This also upgrades a cluster of format 8, whose rosters read as having no witnesses.

**One number stands for all earlier terms.** `veteransNeeded` only rises, until the owner reports that a term has opened. Then it falls to that term's own, and the former keepers are let go.

| option that lost | why |
|---|---|
| A list of each earlier term's keepers, judged one by one | It is exact, and could use zones. But the list has no bound, and it needs each keeper's machine as it then was |
| Let formers go once all keepers are veterans | A keeper that cannot keep up would hold them for ever, and with them a drain |
| Let a surviving owner recover alone, since its sync is in every quorum | It would save three in seven of the stops above. It is unsafe once [another replica may lead](takeover.md) |
| With all restarted, do without one holder | It is safe for four of seven with two bad disks, and leaves no slack. A cold start waits for every member anyway |
| Unlimited sending, and a new term when a link overflows | A stalled keeper's queue counts towards the congestion that holds up exchanges |

**A failover does not wait for a follower's checkpoints.** Each owner used to hear what every replica had before it joined a new routing term. With one follower's checkpoint messages held up, the death of another shard's owner then stopped all writes for over 10 s.
The complete owner of a wide log now answers alone, as it would if its followers were down.

**The barrier still proves a majority,** by counting. Nobody knows which keepers synced a close, but each node keeps only about three logs, so the quorums of all shards cannot be few nodes.
Owners are kept from being witnesses so that the count is high. If it is no majority, gateways call the roll. A bitmap of the nodes that were heard would be exact, and would put 100 bytes in every barrier of 800 nodes.

## What is narrower than before

A complete replica may now lack the last commits. So a shard also waits when four of its seven keepers are gone, `salvage` needs the owner or four keepers, and a waiting shard answers stale reads only from its owner.
`dunlin.shards` shows `complete` below 3 while a witness catches up, so that a rolling restart which waits for 3 stays safe.

## Not done

A keeper that cannot keep up is refilled for as long as it lags, and is replaced only if it is marked slow or voted out. Nothing marks it for its lag alone.
The owner encodes each record once for every keeper. The bound that the disks' room puts on a large load does not yet count the logs that a node keeps as a witness.

## Checks

`testing/models/takeover_check.py` searches every state of 17 small cases, 4.2 million in all, with several records, trimming, takeovers, replaced keepers, and logs that widen and narrow. None loses a record. Each of its 13 shortcuts does, within 19 steps, and so does a third bad disk under three of five.

The shortcuts were also put into the real code, one at a time. These are the seeds that then failed:

| shortcut | `CrashTest`, of 60 | simulator with `LOSE_QUORUM`, of 24 |
|---|---|---|
| two veterans are enough | 57 | 11 |
| restarted keepers count | 36 | 6 |
| give up on the last two holders | 25 | 8 |
| a complete owner keeps its own tail | 52 | 10 |
| commit on three | 59 | 6 |
| a blank newcomer counts | 36 | 11 |
| formers are let go at once | 1 | 0 |
| a log narrows at once | 16 | not run |
| messages of old terms are heard | 60 | not run |
| a restarted witness stays in its term | 10 | not run |

**Two wrong guesses.** A refill at first had two pieces in flight, as a lagging keeper has. `SmallDiskTest` then filled the disk of a returning node, which judges its room only by what it has written. So earlier terms go one piece at a time, as before.
And at first `CrashTest` only stalled random nodes and crashed others, and five of these ten passed 100 seeds. A loss needs the laggards to stay ignorant and the whole quorum to fall silent at once, so the fault has to be aimed.
