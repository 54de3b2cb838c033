# Taking a log over with no roster

## The problem

[The wide log](wide-log.md) waited for no follower, but only its owner closed an epoch. A paused owner therefore held up every result for its whole pause, and a frozen one until a roster replaced it: 426 ms and 1,042 ms in `LatenessTest`.
In the model of 800 nodes, takeover is the step from a p99 of 545 to 1,148 ms down to 441.

[The manual](../docs/internals/takeover.md) has the protocol. It rests on [log first](log-first.md), and on [spares that need no owner](terms-that-outlive-owners.md).

## What it gains

These are a bystander's waits for results on 19 simulated nodes, as the median and the longest in ms. The first column is from [before](spares.md) those two as well, and other changes have since taken about 4 ms off all of the second.

| the bad owner has | before | with takeover |
|---|---|---|
| no fault | 32, 57 | 29, 50 |
| pauses of 400 ms | 48, 425 | **29, 84** |
| a freeze | 1,042 at most | **28, 65** |
| been killed | | **28, 65** |
| a CPU that is 150 times slower | 105, 188 | 30, 83 |
| a slow link | 196, 271 | 90, 242 |

The later changes, each by itself:

| change | measure | without | with |
|---|---|---|---|
| a spare's writes follow the leader | the longest wait of a bystander whose host pauses | 410 | 90 |
| the same | 60 nodes with pauses everywhere: the longest wait on a spare | 522 | 137 |
| a spare's answers count towards the majority | 36 nodes with slow links: the median acknowledgment, on owners and on spares | 127, 132 | 105, 117 |
| a commit needs no sync of the leader | one owner's syncs take 200 ms | 290, 707 | 25, 42 |

The 60 nodes had three hops, and eight clients. Every other node was paused about every 4 s, mostly for 20 to 100 ms, and one time in five for up to 600. The p99 on owners was 111 and 113 ms with two seeds, and 74 with no pauses.

### On real processes

These are a bystander's p99 of results in ms, from `stalls.py --nodes 10 --grid-width 2 --heap 400m --views 40 --rate 300 --seconds 15 --warm-up 20`. Each column is one run, with right answers.
They had four cores that were 57 to 88% busy, much of it with other programs.

| phase | format 8, seed 6103 | now, seed 6102 | now, seed 6103 | the same, with spares that never rest |
|---|---|---|---|---|
| quiet | 201 | 225 | 216 | 223 |
| an owner pauses | 757 | **235** | 828 | **230** |
| any node pauses | 700 | not run | 608 | **317** |
| an owner is frozen | 1,391 | **269** | 1,617 | **247** |
| an owner is killed | 459 | 418 | 383 | **308** |
| *a node's cores, quiet* | 0.106 | 0.197 | 0.164 | 0.199 |

The third column gained nothing from takeover. Its nodes used less CPU, and the same seed gained in every phase once resting was patched out, so its spares had most likely rested on the crowded cores. We did not keep its logs.
So with the defaults, the goal of 1.5 times the quiet p99 was not shown in any whole run.

The quiet p99 of acknowledgments was 188 ms in format 8, and 281 to 330 now, since a missed count of the majority costs an epoch. Hosts of few shards now wait 25 ms for their guests, where they had waited about 4. One run then had 232.

### On real machines

**Three runs on 120 nodes have not shown the gain.** Their hosts took up to 60% of some machines' time. In the first, spares rested, so a freeze of 3 s cost 7 s. In the other two, owners that had fallen behind or just been replaced [called for new routing terms](terms-that-outlive-owners.md), and a kill cost 9 s and then over 50.
The third also had 20 s in which versions crawled with no fault, which [began with a hand-over](slow-machines.md#the-quickest-runner-sets-the-pace). All three ran before the leader's sync left the quorum.

## Choices in the engine

**A close record says nothing more than before.** The plan was to log all that a barrier says, so that every runner would send the same. But after log first only the control records must be alike, and they were in the log already.
Barriers had always been sent again in a new term with other clocks and shortages. So a spare repeats what its owner last told it, and no format changed.

**A takeover is a delay to gateways, and not an outage.** Only the first way was built.

| option | why |
|---|---|
| **The owner appends again what was cut off** | No gateway needs to know. Another leader cannot have reordered them, so the committed log has a prefix, which a comparison finds |
| Fail its open writes with `40003` | A false alarm would reach clients |
| Treat it as a new term for the owner and its guests | The least code. But 120 real nodes had ten takeovers a second, and each would cost three nodes' clients two more epochs |

**No veto is needed.** A commit's `Decide` is sent only after each `Prepare` is committed, so a takeover cannot cut off a piece of a winner. A `Decide` that is cut off lands in a later epoch, where it counts for nothing.

**A proof of the lead, and no lease.** Waiting for the owner's next close would have cost no message, and a fresh read nothing. But a trial would have waited a whole epoch. So there is a probe too, which takes one round trip.
Statements need neither, since a definition waits for every owner.

**The owner takes the log back at once,** and does not leave it with the stand-in. Reads, commits and checkpoints need the owner, so those would wait instead. An owner that is always late is [moved by a roster](spares.md), which is now cheap.

**A leader says when it is busy.** It may keep an epoch open for a commit, or because its workers are behind. Without that note, spares deposed it and took the back pressure away.

**The patience.** With every disk 120 ms slower, on twelve nodes:

| rule | takeovers in the first 5 s | in the next 3 s |
|---|---|---|
| three times the mean wait since the leader last changed | 328 | 201 |
| three times the mean of whole waits | 137 | 2 |
| **1.5 times the fourth longest of the last 32** | not counted | 0 |

A mean fails because a shard that often closes first has many waits of 0. The price of any such rule is that it hides only what is unusual. It is now [bounded by what a takeover takes](slow-machines.md#late-closes). That is why a slow link still showed, and why the leader's own sync had to leave the quorum.

**A death interrupts only requests.** A change of any owner used to end every guest's session, and each subscriber there then fetched the versions that it had missed from all shards. The write route and the feeds pass no other owner, so they now go on.

## Wrong guesses

- **A spare's answer to the route counted no member,** since it seemed rare. But the owner waits for its guests first, so spares often won, and acknowledgments then waited for the next barrier. That was 21% of all waits of writes on 120 real nodes.
- **The trigger was to hide slow owners too.** It cannot: 40 ms and two round trips are longer than most lasting delays.
- **A bystander on the victim's own spare was not helped at first.** It was the only client, so no other shard closed, and nothing was overdue. That case is left.

## Choices in the log

**The round is in the stamp's high bits,** and stamps are compared term first. So round 0's stamp is the term, as in every older format, and no file changes until a takeover happens. With the round in the low bits, old stamps would have needed a flag.

**Nothing is synced for a promise.** A restarted node acts only in a new term, whose ballots are all higher.

**No refusals are sent.** A deposed leader gets the `Claim` too, since within a term no message is lost.

**An owner may learn of a takeover only in its next term,** if the `Claim` was lost. It then finds a later tail than its own, drops the appends that it had kept for the new term, and is told that it was deposed.

**A takeover that waits for a former keeper starts again when the roster lets that go.** The seeded test found the wait, as a shard with no leader. Counting the new roster's veterans in the old survey looks simpler, but their reports may be from before they were veterans.

## Checks

`testing/models/takeover_check.py` has four cases with takeovers, with up to 1.6 million states, and none loses a record.
Six more, with up to 213,000 states, let any keeper count a quorum as a spare does, from acknowledgments that may come at any later time. None reads a record that is later replaced. A spare does if it counts those of an earlier ballot, if it skips the check of the record's stamp, or if it takes the leader to have synced what it has sent.
`CrashTest` lets random replicas take over at random moments, among crashes, bad disks and changing rosters. 600 seeds passed. These shortcuts were put into its code:

| shortcut | seeds that failed, of 30 |
|---|---|
| a follower goes back to an earlier round | 2 |
| a takeover keeps its own tail | 8 |
| stamps are compared round first | 28 |
| an owner goes on after another's tail has won | 0, so `WideLogTest` scripts that case |

`stand_in_check.py` has 286,000 states of an owner that does not know that it was deposed. Each of its four shortcuts breaks an invariant within six steps.
`TakeoversTest` was seen to fail without the proof of the lead, without either way of appending again, without `Busy`, and without the spares' count.

About 360 simulator seeds with guests passed along the way, from 100,700,000 on, nearly all with wide logs. Seven in eight had `STALL_LEADERS`, most of them beside crashes, partitions, changes of membership or `LOSE_QUORUM`, over eight workloads.
No seed failed, so only the scripted cases are known to catch a broken rule. About 110 of them ran after the leader's sync left the quorum.

## What it costs

- With guests, a fresh read and a trial take one more round trip, to three of six keepers.
- A false alarm costs the shard two recoveries. On 120 real nodes about 3% of a shard's epochs had one.
- A spare's writes that have no answer at a change of leader are logged twice.
- A small commit of an owner's client may hold its epoch only as briefly as a guest's, and otherwise starts over.
- An owner can now fall seconds behind the cluster, which the exchanges must [keep rows for](terms-that-outlive-owners.md).

## What is left

1. **Reads, commits and other direct requests** wait for a stalled owner, also one that only relays them. Only the names of keyed writes, lookups by key and missed changes take a detour. Kafka's records are direct writes, so they are next.
   A stand-in has the rows to judge any piece, and `Detours` shows the way there and back. Pieces can be sent twice, but their order against a session's later writes must be kept.
2. **Builds, definitions and checkpoints** wait for the owner. So do the guests that are not its spares.
3. **A resting spare takes nothing over.** On crowded machines, where stalls are likeliest, that may be both.
