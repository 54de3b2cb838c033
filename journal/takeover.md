# Taking a log over with no roster

## The problem

[The wide log](wide-log.md) waits for no follower, but only its owner closes an epoch. A paused owner therefore holds up every result for its whole pause, and a frozen one until a roster replaces it: 426 ms and 1,042 ms in `LatenessTest`.
In the model of 800 nodes, takeover is the step from a p99 of 545 to 1,148 ms down to 441.

## Where it stands

**The log's part is built and checked, and is not in the product.** It is commit `be21f6d9c`, which is in the history of the main branch and not in its files: `git cherry-pick be21f6d9c` brings it back, perhaps with a conflict in the manual.
The engine cannot use it until the steps below are done, and by itself it only takes two things away (see "What it costs"). No gain has been measured.

| part | what it is |
|---|---|
| `Ballot` | a term and a round. Round 0 is the owner's, and the replicas take the later ones in turn |
| `InputLog.takeOver(shard)` | begins this replica's next round of a wide log |
| `InputLog.leads(shard)` | whether this node may append, and read by its cursor |
| `Outbox.deposed(shard)` | its cursor is gone, and its uncommitted appends may or may not be adopted |
| `Leader` | today's `Owner`, for any round |
| `LogTail` | goes on through takeovers, by this node or by another |

A takeover is the recovery of a new term, begun by a `Claim` note and not by a roster. Every note carries its round. A holder that sees a later round follows it and reports, and from then on drops the notes of earlier rounds.

## Choices

**The round is in the stamp's high bits,** and stamps are compared term first. So round 0's stamp is the term, as in every older format, and no file changes until a takeover happens. With the round in the low bits, old stamps would have needed a flag.

**Nothing is synced for a promise.** A restarted node acts only in a new term, whose ballots are all higher.

**No refusals are sent.** A deposed leader gets the `Claim` too, since within a term no message is lost.

**An owner may learn of a takeover only in its next term,** if the `Claim` was lost. It then finds a later tail than its own, drops the appends that it had kept for the new term, and is told that it was deposed.

**A takeover that waits for a former keeper starts again when the roster lets that go.** The seeded test found the wait, as a shard with no leader. Counting the new roster's veterans in the old survey looks simpler, but their reports may be from before they were veterans.

## Checks

`testing/models/takeover_check.py` has four cases with takeovers, with up to 1.6 million states, and none loses a record.
The commit's `CrashTest` lets random replicas take over at random moments, among crashes, bad disks and changing rosters. 600 seeds passed. These shortcuts were put into its code:

| shortcut | seeds that failed, of 30 |
|---|---|
| a follower goes back to an earlier round | 2 |
| a takeover keeps its own tail | 8 |
| stamps are compared round first | 28 |
| an owner goes on after another's tail has won | 0, so `WideLogTest` scripts that case |

The simulator of whole engines has not run a takeover.

## What it costs

Today an owner that has opened a wide log has every commit, since its own sync is in every quorum. With takeovers it cannot know that. So a wide shard that waits would answer no stale reads, and `salvage` would always need four keepers.
The commit changes `Shard.isWholeOnOwner` for that, and not yet the operators' pages. To keep both, let the custodian hear all three replicas, since every commit is on its leader.

## What comes next

1. **A close record holds all that its barrier says:** the clock, shortages, the stored cut and the request for the write route. Two runners must send the same barrier.
2. **Writes are logged before they are routed,** so that nothing must reach the owner before a close.
3. **Every runner reads its shard by `InputLog.tail`,** the owner too. `LogApplier`, `BarrierSource` and `Expiry` now use the leader's cursor, which throws once the node is deposed.
4. **`Closer` runs wherever `leads` is true.** On `deposed` it fails its open writes with `40003`, and forgets its reservations. A new leader must veto the open epoch's commits, as `Epochs.vetoOpenEpochs` does in a new term.
5. **`versionWithAllSaved` asks the keepers.** It now trusts that only this node closes its shards' epochs, so a deposed owner would serve stale reads as fresh.
6. **The trigger:** the next replica calls `takeOver` once a close is about 40 ms overdue, and the owner takes the log back when it is well.
7. `Neighbours.partners` must pair every replica with the witnesses, `Majority` can no longer count on each owner, and the simulator's `DiskAudit` must mask the round out of a stamp.
8. In the simulator, pause an owner around each close, for about the trigger's time.
