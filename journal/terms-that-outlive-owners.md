# Terms that outlive owners

## The problem

With [spares](spares.md), a killed owner had nothing to replay. But its death still began a routing term, which stopped every exchange until all owners had shaken hands and sent again.
On 120 real nodes, [the 10 s after a kill of six](where-the-time-goes.md#what-the-120-showed) had a p99 of 3.1 s. And a spare needed its owner for barriers, so it could not [take the log over](takeover.md) either.

[The manual](../docs/internals/runners.md) describes the result.

## Choices

**Owners and spares have one runtime.** A spare used to have a second kind of trees. It now has the owner's `TermRuntime`, without the part that serves gateways. A promotion adds that part, and moves the shard from its `Backlog` to the log's cursor.

**The term was split, and not weakened.** The old rule still gives the *request term*, since requests pass through owners and are lost with them. Only the exchanges got a weaker rule.
Whatever a new owner finds that it cannot do, it asks for a new routing term, which is the old recovery. So no rare case needed a protocol of its own.

**A runner resends hops, and not its shard's rows.** The plan was to resend from `Sent`. But a lost message is most often a relay's, and its rows come from up to a hundred shards, each of which would have to send again.
Each runner now keeps its own hops for 8 s, and a receiver asks the three runners one hop back. `Sent` still serves a shard that replays.

**The owner stays special in two ways.** It sends every hop at once, so that somebody can say that a message is gone for good. And only its meter halts a view.
We had planned to decide floods alike on all runners, by a bound in the log. That is not needed: a spare leaves such an epoch to the owner, and sends it after its promotion, as any new owner did before. The price is that a flood waits for a stalled owner.

**A node's rows arrive at a fixed place.** A feed's rows are routed digit by digit to their node's place. If two relays had different rosters, and so different places for a new owner, its rows would arrive at a third place and be dropped in silence.
So the roster records each replica's *home* shard when the term begins, and only a spare at home can be promoted within it.

| option that lost | why |
|---|---|
| Every node's number picks its place, as a guest's did | Each owner's own clients would need a host |
| Log the place with the wish for a feed | It would let homes move. But the write route's answers need the same, and every gateway on an owner would have to work as a guest too |
| A place for each shard, also the second of one owner | A kill hands each shard to a spare that owns nothing, so it seldom arises. Such a roster begins a routing term |
| Finish old epochs on the old term's trees, and start new ones beside them | The old trees still lack the dead owner's messages |

**A former owner does not get its shard back within a term.** It may have skipped the rosters in between, and would go on as if nobody else had saved checkpoints.

**The roster learns which spare is running.** A spare whose standby rests says so in a standing request, which causes no roster by itself. Otherwise one resting standby among the 13 owners of a 5% kill would cost everybody a routing term.

## Who sends: three ways

These are 81 simulated nodes on three hops. In the noisy phase every node but the bystander's is paused for 20 to 100 ms about every 2 s. The waits are a bystander's median and longest, in ms, and the second noisy figures are from another seed.

| who sends each hop | messages for a node and epoch | quiet | noisy |
|---|---|---|---|
| all three runners, at once | 122 | 46, 84 | 61, 165; 65, 136 |
| **the owner, and a spare if that is 7 ms late** | **59** | 53, 86 | 65, 148; 71, 141 |
| the same, but spares get the hops that they only relay once they ask | 43 | 54, 86 | 66, 238; 76, 280 |

The first way was the product's until now. It is 7 ms quicker when nothing is wrong, for twice the messages, and about the same in the tail.
The third saves another quarter of the messages. But a spare whose owner stalls between two hops has nothing to relay until its next ask, and that shows in the longest wait. It is commit `ada42004`, in the history of the main branch.

## What it gains

Sixty simulated nodes had 20 shards on two hops, with takeover. The bystander was a guest, and its host was spared. These are its median and longest waits, in ms.

| what happens | waits | new routing term |
|---|---|---|
| nothing | 45, 77 | |
| two owners and two other nodes are killed | 43, 75 | no |
| four more are frozen | 41, 124 | no |
| all eight return | 41, 74 | no |
| four are killed again | 43, 231 | **yes** |
| a node joins | 41, 73 | no |
| an owner is drained | 41, 75 | no |

The second kill shows what a routing term still costs. The returned nodes had been seated in other groups than their homes, so a new replica now goes to its home if loads allow.

## What real nodes showed

The simulator's numbers did not carry over at first. It had hidden two things:

- Its bystander does not register the names of its writes. Real keyed writes do, and [that waited for the stalled owner](bugs/keyed-write-waits-for-a-stalled-owner.md).
- Its spares never lagged when a term began. On 120 real nodes some did, and every later promotion [began a needless routing term](bugs/promotion-begins-a-needless-routing-term.md), of 9 to 12 s.

The next run on 120 had 26 promotions in a row that asked for no term over lost rows. But one killed owner had only resting spares, and [hand-overs then kept its replay from ending](bugs/hand-overs-keep-a-replay-from-ending.md).

`bench/stalls` has not yet shown the goal. Thirteen nodes shared four busy cores, so spares often rested, and a shard with no running spare has nobody to take over.
Over runs before and after that first fix, the p99 was 205 to 490 ms when quiet, 0.6 to 1.0 s with a killed owner, and 1.2 to 2.0 s with a frozen one.

## What is left

[Later work](deaths-and-returns.md) removed most causes of a routing term, and lets a former owner have its shard back.

1. **The handshake still waits for every owner.** It is needed after a split, a cold start, or a promotion that fails. An owner that stalls just then holds everybody up until it is voted out.
2. **A stalled owner costs its senders memory** until it is voted out. Leaving its messages out would be safe, since it can ask. But in a large backfill they would often be gone by then, and that takes a routing term.
3. **An owner that hands over starts again** as a new spare, and so does a spare that falls behind, with empty caches.
4. **Direct requests wait for a stalled owner,** until it is voted out: reads, commits, and writes that do not go by the write route. Only the registration of names has a detour.
5. **A keeper that lags for good stays a keeper.** It costs no wait while four others keep up, but the shard has one loss less to spare. And the disk's bound on a flood does not count witnesses.
