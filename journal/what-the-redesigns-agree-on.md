# What the redesigns agree on

Three redesigns begin at once: results that wait for no single machine, aggregates that store the row and fold later, and history that is read beside the stream.
This entry fixes the rules that they share, and divides the first among three lines of work. It was written from the code of format 8, before any of it was built, so all of it is argued.

## The problem

On 800 nodes the p99 of a result is 2,136 ms, and 3,562 ms with 5% killed, while a node uses 0.15 cores. Every epoch waits for every replica, owner, relay and guest.
The simulator now shows the same on 19 nodes (`LatenessTest`): a pause of 400 ms on any node, even one with no data, makes everybody's results 426 ms late, against 60 ms with no fault.

## Words

| word | meaning |
|---|---|
| replica | one of the three nodes that keep a shard's checkpoints and log |
| witness | a node that keeps only the log, since the last completed checkpoint |
| keeper | a replica or a witness |
| runner | a replica that runs the shard's tables and operators |
| owner | the runner that the roster names first. It answers reads and writes, and saves checkpoints |
| spare | any other runner |
| leader | the node that numbers the log's records. Until takeover is built, it is the owner |

## 1. What runners may do differently

**A store's sum at a cut follows from the logs alone.** At each completed checkpoint a spare drops the rows that it stored itself and reads the owner's files, but it keeps its caches and its later rows.
And a root takes each message from whichever runner is first, so the runners of one shard get their input in different forms. Anything local that reaches a store would therefore give a wrong answer after a failover.

| free to differ | must follow from the logs and the plan |
|---|---|
| caches, eviction, the order of work, the bytes of a segment | what each store adds up to at each cut |
| rows or partial sums on the way, while the root stores the same | that choice, once the rows themselves are stored |
| when deferred input is stored, within the same two cuts | the cut at which rows move from one store to another |
| whether a large change is pushed or fetched | hot keys, spreads, horizons, times and steps of builds |
| whether a meter halts an operator | whether a view is suspended, and from which version |

For the aggregates this means two things. A row is shuffled or left at its source by a function of the row, the plan and a *logged* list of hot keys, and `Router`'s sample may only propose such a record.
A fold happens at a cut that the log names, and never by a local clock or local memory. `CutAudit` compares the stores of all copies of a shard, and must keep passing with `TinyLimits`.

**Halts.** A message that lacks an operator's rows carries the order to halt it. So each message is right by itself, and a root may take each source's part from any one runner.
A spare that has halted anything sends nothing, so only an owner's meter can suspend a view. If a logged `Suspend` follows, the spare goes on. If none does, it starts again from a checkpoint.

**What nodes must find alike** comes from one sender or from the log. Today a barrier holds its owner's clock, shortages and request for the write route, so spares relay barriers and never make one.
Before another runner may close an epoch, those must move into the close record.

## 2. Who writes a checkpoint

**The owner saves the delta, and the other two replicas copy it, as today.** A checkpoint is completed only when all three have it, and only then are logs trimmed, on witnesses too.
A spare encodes its own delta and keeps it in memory until the cut is complete, so as a new owner it saves at once what the old one did not.

If each runner saved its own, the copy would go (2.0 of an event's 24.6 µs). But a spare that rests or starts over would still need copies, and a halt on one runner would leave three replicas with different stores, from which repairs mix files.
So that waits until runners are the rule in small clusters too. No result waits for a checkpoint for 20 s, which leaves time to replace a slow replica.

## 3. How new stores read format 8's

An upgrade keeps the views, so **a store's number keeps its meaning and its layout for ever.** New state gets a new part number in `StoreNumbers`, and an absent part reads as empty.

- The folded groups of an aggregate are format 8's stores. The rows that wait for a fold are a new part, which is empty at the upgrade.
- A `min` or `max` that keeps only its extreme takes format 8's values as a base, and adds its new part to that.
- An operator writes new parts only in epochs at level 9, since a start replays format 8's epochs and must store what they stored.
- Each such change lands with a test that opens the fixture of format 8, retracts old rows and compares the views with their queries.

## 4. One owner for each shared class

Another line makes only the smallest change that it needs, and lands that at once.

| class | line of work |
|---|---|
| `ViewChanges`, `BackfillCoordinator` | builds and changes of views |
| `ResourcePressure`, `Memory`, the pacers | each pays for its own work. A spare's memory counts towards no shortage: it is dropped instead |
| `DeferredInput`, `Router`, `Shuffle`, `StoreNumbers` | the aggregates |
| `Checkpoints`, `ShardWorker`'s connection and `Sender` | the runners |

## 5. The stages for 800 nodes

The target is a log that commits on any four of seven keepers, three runners for each shard, and a takeover with no roster. In a model fitted to the run above, the p99 goes from about 2,140 ms to 900–1,600 with the wide log and late guests,
to 600–1,440 with runners, and to 440 with the rest. The ranges are for stalls that hit the same machines, or any. Most of the gain comes last, so no stage is judged alone.

All stages apply where there is one shard for several nodes (`Roster.hasGuests()`). Smaller clusters keep three of three and one runner, by the same code.

| line | stages | files |
|---|---|---|
| the log | wide log, ballots, takeover | `cluster/log`, `cluster/membership`, `cluster/overlay` but for `Hosts` and `Runners`, `Majority`, `RollCall`, `Custody`; `DiskAudit` and `Losses` in the simulator |
| the gateway | late guests, log first | `engine.gateway` with `hosting`, `GuestRuntime`, `Hosts`, `WriteRoute`, `Closer`, `LogAppender`, `Reservations`, `Barrier`, `BarrierSource`, `Requests` |
| the runners | spares, then terms that outlive an owner | `cluster/tree`, `Runners`, `TermRuntime`, `Epochs`, `Handshake`, `ResumePoint`, `LogApplier`, `replica.resident`, `replica.shadow`; the simulator's `world` |

`Engine` only wires these together. Each stage lowers its own rows in `LatenessTest`.

### The wide log

`Shard` gains `witnesses` and `keepers()`. `group()` and `holders()` keep their meaning, because the checkpoints go by them. `Owner.commit` takes the w-th highest synced index, and `Survey` needs n − w + 1 keepers that have synced an opening record since they started, or else every holder.

What the others rely on:

- `append`, `closeEpoch`, `openEpoch`, `peek`, `lookAhead` and `trim` keep their meaning, and give only committed records.
- **`InputLog.tail(shard)`** gives a replica the committed records, in order, across terms. The leader sends `Note.Committed`, and the replica reads up to that or to what it has matched, whichever is less. A tail says when a trim has passed it.
- Until takeover, the leader's own sync is among the four. `Terms` and `Owner.continueFrom` assume that an owner has every commit.

What breaks, and is the log's to mend:

- `complete` then says only that a replica has the checkpoints. `Custodian`, `Roster.isReadable`, `Repair` and salvage take it for "has every commit".
- `Majority` counts a shard's followers as having heard a close.
- A keeper that stalls must cost its leader no memory: stop sending, and refill it later. A change of witnesses must keep the routing term, and must not wait for every keeper.
- `StepTimer` finds a slow disk by `laggard`, which must still name one that holds up no commit.

### Late guests

`Host.agreeToClose` stops waiting. A guest's writes go in whichever round they reach, and the host tells it which. So `Cluster.versionWithAllSaved()` can no longer be answered on a guest: it becomes a question to the host, as do grants and definitions.
Then guests leave `Terms.keepsRouting`, and `Host.haveAllAttached` goes.

A spare is a guest too, for its own clients, and its runner takes the catalog from the same `CatalogHistory`. It needs only that barriers arrive through `LocalShards.closeEpoch`, however late. If the guest skips to a checkpoint, the runner starts over.

### Runners

- `Runners.of(roster)` names the one shard that each guest runs.
- A spare has its own `Trees`, at its owner's place. Every message goes to all runners of the next place, and the first copy wins. **The owners' trees are complete without the spares,** so a message to or from a spare may be lost with no new term.
- A `ShardReplica` runs the copy, from the log's tail and its own deliveries. It opens at a completed checkpoint, and starts over after any gap.
- The handshake reports the slowest runner of each shard, so that spares live through a change of terms.
- `Routes.isForShards(route)` says which rounds end at all runners. The others are relayed by all, and end at the owner.

### Log first

A gateway's writes are logged by its own shard, with the close. They then travel on a route for which `isForShards` is true, and whose leaf is read from the log as `BarrierSource` does. So any runner can send them, and each gets them as a `Step.Delivery`.
Whatever judges them runs in `ShardWorker`, from the step and the epoch's catalog alone. `WriteRoute.takes` and `Postponed` depend on the owner's progress, and so must go or be logged.
`LogApplier` and the spares give a shard its steps by the same class, so that the new order is written once.

### Takeover

This needs all three lines, in this order.

1. The log: any replica can open a higher ballot within the shard's term, and `InputLog` says whether this node leads.
2. The gateway: a close record holds all that its barrier says. Requests go to the leader, and `versionWithAllSaved` asks a quorum of keepers.
3. The runners: every runner makes the barrier and takes barriers and feeds from its own trees. Then the grid has a place for each shard, a change of owner keeps the routing term, and `Closer` runs wherever the log leads.

## Options that lost

| option | why |
|---|---|
| Make the standby a permanent migration replica | It is the least work, and a death needs no replay. But the owner feeds it, so it stalls with the owner, and it can never answer first |
| A place in the grid for each shard in every cluster | Five nodes of six shards would send six times the messages, and lose the fold within a node |
| Each runner saves its own checkpoints | See 2 |
| Take a whole epoch of a shard from one runner | Roots would have to agree on which, and wait for it if it stalls. One runner for each source and root is enough |
