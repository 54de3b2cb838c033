# The promises, checked under takeover

An independent tester (a model), who wrote none of the code, recorded clients on real nodes while [log first](log-first.md) and [takeover](takeover.md) landed, and checked the records against [the guarantees](../docs/guarantees.md).
No record showed a loss, a wrong answer, a leak or a crash. This follows [an earlier check](promises-checked-for-format-9.md), which had no takeovers.

Clusters had nine nodes of one core, with three shards, seven keepers for each and two hops, unless a row says otherwise. One or two clusters shared four cores of a busy machine, so no time here says anything about speed.
Spares would have rested there, so each build had the rules for load and late ticks taken out of `Rests`. Takeovers are from `dunlin_takeovers_total`. They include an owner's taking back, and are too low where nodes restarted. Each record was made once.

## Faults

| risk | fault that was aimed at it |
|---|---|
| One version gets two meanings | Owners pause for 30 to 700 ms, about once a second. Often a spare pauses next, while it may lead |
| A deposed owner goes on | It is cut off for up to 0.6 s, one way or both, with up to two keepers on its side |
| The stand-in fails too | An owner and one spare are each killed, paused or cut off |
| A commit is on no owner | Two other keepers die while the owner is paused, or all nodes do |
| A recovery hears too few | Two or three keepers lag, with or without the owner. Two others return with old folders, and the rest are late |
| The leader has not synced | Its syncs take 0.15 to 2.5 s more. Then it dies, or all do, or two other keepers lose their folders |
| A minority can now run every log | Four nodes that have a quorum and a runner of every shard are cut off |
| A roster changes under a stand-in | Joins, drains, a removal and `SIGTERM`, while owners keep pausing |

Every pause outlasts an epoch, so it holds up a close. None was timed to a moment within one. `dunlin chaos` now has the first row as `--faults leaders`.

## The records

*Promises* and *ledger* are the earlier check's. *Counts* is new: lone writes, streams, commits, transactions and racing names all add rows to a table with no key, so a row that counts twice shows.
Beside them run replaces, a history, a reader on each node and seven subscribers that keep resuming elsewhere. In the rows marked †, owners also kept pausing through all other faults.

| checker | commit | seed | size | faults | takeovers | result |
|---|---|---|---|---|---|---|
| counts | `26df372a1` | 9001 | 4,232 writes, 2,091 reads | 3 | 261 | held. Its history was not read |
| counts | `26df372a1` | 9002 | 5,700 writes, 2,424 reads | 10 | 67 | held |
| ledger † | `58c4f9cf0` | 9003 | 408 writes, 100 of them large | 5 | 384 | held |
| `dunlin chaos`, one hop | `771a5f2da` | 9005 | 141,852 saved rows, 20,213 results | 5 | 19 | passed |
| counts | `771a5f2da` | 9006 | 3,697 writes, 49 of them to a minority | 4 | 300 | held |
| promises † | `82a3b2ff6` | 9007 | 3,884 writes, 1,074 reads | 7 | 486 | all held but B8 |
| counts †, up to 11 nodes | `82a3b2ff6` | 9008 | 4,837 writes, 2,504 reads | 5 | 307 | held |
| counts †, slow leaders | `5984e3733` | 9009 | 3,959 writes, 1,780 reads | 7 | 288 | held |
| promises, upgraded from 0.8 under load | `5984e3733` | 9010 | 3,460 writes, 1,083 reads | 5 | 71 | all held but B8 |
| `dunlin chaos` | `c9344fc5e` | 9014 | 169,098 saved rows, 30,457 results | 8 | 72 | passed |
| promises †, with 40 large views built in slices | `2b21f03b6` | 9015 | 2,576 writes, 1,195 reads | 3 | 709 | all held but B8 |

B8 was missed with p99s of 37, 6.8 and 10.1 s. The first came from writes of the five seconds before the first fault, which showed only after it. The others were not looked into.

The counts checker was wrong twice, and those records were judged again. It took `last_version` for a read's version, and it began to write before its subscribers had their snapshots.

## Reads through a deposed owner

A script pauses or cuts off an owner, and has writes acknowledged elsewhere. Before the owner returns, it sends statements that must see those writes, mostly to that owner: reads, subscriptions, updates, duplicates and transactions, 19 kinds in all.

| build | rounds with an acknowledgment | right | wrong | `57P03` or `40003` |
|---|---|---|---|---|
| `58c4f9cf0` | 19 | 92 | 0 | 28 |
| `c9344fc5e`, with later writes | 17 | 75 | 0 | 18 |
| `5984e3733` with a planted bug | 10 | 56 | 0 | 8 |
| the same, with later writes | 17 | 95 | **1** | 0 |

The planted bug makes `OpenEpochs` trust the owner's own log. The script found it only once it aimed at the last writes of a pause, and then once in 96 statements. So the clean rows are weak evidence for G12, and the simulator must carry that promise.

## The other features

These ran on three nodes at `26df372a1`, and were used from the manual.

| feature | what was tried | result |
|---|---|---|
| Roles, default privileges and limits | About 100 statements: chains of roles, revokes under subscribers, resumes, replaces of views and functions that others read, and `on_error` over hidden errors | No leak |
| Views bounded by `now()` | 104 random views in three zones, some under a replaced plain view, against one-off queries at `version_time()` | 509 of 509 right |
| The Python client | 1,597 writes and six followers through two kills and two freezes | Each write counted once. Five copies equalled their relations, and the sixth view was in error |
| Histories | Five, through the same faults and 24 replaces | 4,629 rows followed on from each other, with no gap |
| Incremental backups | Six, four of them under those faults. A prune, deletes and migrations came before the last, which was restored | Rows, grants and limits were equal, but for each history's gap |

A first run of the `now()` views gave 16 differences. Its replaces had changed the session's zone and not the view's, which a replace keeps.

One surprise was that a member could [make her role's view unusable](bugs/member-makes-a-roles-view-unusable.md).

## Not covered

- Debezium's repeats, rolling upgrades, suspension by shares, and backups to S3 or of a cluster with guests.
- Splits under takeover, over eleven nodes, zones, `salvage` and forced removals.
- Lost syncs, full disks and a halted runner. Only the simulator has those.
- Spares that rest and return, and any load near the cluster's limit.
