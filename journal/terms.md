# Terms: a roster ends only what it changes

## The problem

The roster's number was membership, fence and retransmission at once ([one number](one-number-for-fencing.md)). With three queries that was cheap. With 3,000, one `kill -9` on
five machines left subscribers with almost nothing for 80 s, and each of the eleven rosters that followed stopped all writes.

We laid out a small case first: five nodes and the generator on four cores of a crowded machine, all 3,000 views, 400 subscribers, 3,000 events/s, 100,000 cards. One
node was killed, and started 15 s later. Each column is one run with checked answers, so it shows where time goes and not what a real cluster does.

| event | `5bce8da` | where its time went | with terms and the state tree (`14721979`) |
|---|---|---|---|
| the kill | acknowledged in 2.8 s, shown in 5.4 | 0.5 s to the roster. For 2.3 s no node took writes, while heirs loaded and replayed. Then subscribers started over | 0.9 and 2.1 s |
| the node is back, and owns nothing | 2.9 and 3.2 s | It follows 12 logs at once, and plans 3,000 views on the thread that acknowledges them | 0.3 and 0.6 s |
| its shards move back | 1.2 and 2.6 s | Four at once, to a process whose code is not compiled | 0.5 and 1.6 s |

The second row was a surprise. We took it for the cost of a roster, and it was unchanged (3.1 s) once that roster interrupted nothing. A blank catalog is now built on a worker.

## What we built

A shard's *term* is the number of the roster that last changed its holders. The *routing term* is that of the last one to change an owner. Both are in the roster, since a node may skip
rosters and must still see that a shard went away and came back. No message had to change: one that was sent under roster n belongs to the present term if n is at least that term.

- **A lost message** names its two ends, and renews only the terms that both share. The node keeps asking until those are later than the loss, since another roster may come first.
- **An owner that only gets a new follower** runs the usual recovery, and keeps its appends and cursor meanwhile. Opening at once with no survey would save a round trip, but would be a second protocol to prove.
  The log's crash test found one trap at its 1,188th seed: a holder that returns may have trimmed further than the owner has replayed. So such an owner keeps its own base.
- **Barriers are read from the log** by a second cursor, so they need no state. An heir's tables may run 512 epochs ahead of its operators, and it acknowledges once they have caught up.
- **Checkpoints stay fenced by the roster's number.** A new roster costs them one status message for each shard, and copies go on where they were.

## Parcels do not outlive a change of owners

The design had parcels with nested names, stand-ins for dead relays, and a pull for each heir. We kept the handshake instead, and run it only when an owner changes. The other way was not built.

| | nested names | a handshake for each routing term |
|---|---|---|
| no epoch closes until the heir's log is open | the same | the same, and then one round of the trees |
| rows for the heir, since the safe cut | every shard filters and sends them | the same |
| rows of unfinished epochs | only those that a dead relay had | all that some shard has not finished: a few epochs |
| a dead owner's last barrier makes a later cut safe | needs an answer of "trimmed" and a second opening | cannot happen: old messages are fenced before anyone reports |
| a gateway that was voted out, and its reservations | each needs a rule | fenced with the term |

In the runs above, logs were open 0 to 130 ms after the roster, the handshake was over 2 to 120 ms later, and the heir had caught up after 0.6 to 3.7 s. So the handshake is a small
part of a failover, and the replay is most of it. That was not measured on hundreds of nodes, where a round of the trees is about 30 ms.

## Moves

[Shadows](shadows.md) have since replaced the rehearsal and the pacing of moves, and a slow node now keeps no shard.

Every version waits for a new owner's replay, so the cure is to make each replay small and quick.

- **One shard for each heir and roster.** The handshake made that affordable.
- **A rehearsal.** A shard's first epoch took 1.1 s on a new process, and its move held results up for 3.1 s. Now the successor replays the shard in private, with only the rows that it sends itself. That is a legal history,
  one in which the others had no input. Its rounds took 2,850 ms at first and 450 ms in the end, and the two moves that followed held results up for 1.4 and 1.0 s. These runs had 6,000 events/s and two shards a node.
  In a large cluster a shard sends itself next to nothing, so the roots' code stays cold.
- **Even heirs.** With five nodes of four shards, choosing the least loaded replica for one shard after another gave one heir two shards, whichever node died. It then had 1.5 times its load just as it had to replay. A search for chains gives each heir one.
  It evens out what the heirs inherit. Our first version evened out what they own, and gave all four shards to a node that had just returned: it used 3.6 cores for 12 s while the others used 1.3.

## Slow nodes

| sign | why not, or why |
|---|---|
| a fixed piece of work, timed now and then | A node that is stopped for 40 ms of each 60 hits one probe of a millisecond in twenty, which is too noisy |
| busy while the others are idle | A hot key looks the same, and would be handed from node to node |
| the median worker's time for its part of the ring, against the median node's | Built. It needs one more folded row in the barrier |

Our first thresholds did harm. They were twice the usual cost for 4.5 s, and back after 15 s at under 1.7 times. On five virtual machines whose cores differed by up to 1.8 times, a sound node was marked and cleared every
20 s, since its last shard had the machine to itself. Heirs were marked too, since a shard that has moved has empty caches for a minute. Three of five were marked in one run, and a load that had held fell 20 s behind.
Now it takes 2.4 times for 7.5 s, a node that has gained a shard is not judged for a minute, each mark lasts four times as long as the last, and one member in eight may have one.

With those, on the crowded four cores at 12,000 events/s, a node that was stopped for 40 ms of each 60 was marked after 8.9 s and had one shard after 11.7 s. Results were 4.3 s late for a moment, and then under 1.4 s for 20 s. After that
the whole cluster fell 5 to 9 s behind, and stayed so for 10 s after the node was quick again. We did not find out whether the machine's other load was the cause.

A slow node keeps one shard and is not voted out. It then still serves its clients, and can measure when it is quick again. An idle node could not, and would return again and again.
A disk with too little bandwidth had just that fault, since an idle disk syncs a byte quickly. It is now tried with three times what its log last wrote.

## Can the checks fail?

We planted 17 bugs, one at a time, and gave each up to 100 seeds of the simulator with the faults that concern it.

| caught by | bugs |
|---|---|
| a seed, within the first eight | every roster renews all terms; the log hears old terms; old routing terms are heard; a shard's term ignores a loss; routing ignores a loss; routing ignores a new owner; a node goes on after it stood down; a barrier claims a cut that was not replayed; a read picks one epoch too early; both halves pass a notice on |
| the log's `CrashTest` | an owner drops the appends that waited for its new follower |
| tests written after the seeds missed them | any roster makes a loss good (`RestartTest`); an owner goes on from before another's term (`InputLogTest`); a trial is judged before the replay (`LongReplayTest`); a question is asked before the state is open (`LocalFailureTest`) |
| no seed, but `TermsTest` asserts the rule | routing ignores a change of the grid; a term ignores a restart |

A restarted node refuses a term that began before it did, and asks for a new one. That hides the last bug from the seeds.

## What is left

On five machines at 100,000 events/s (`78991474`, with the first thresholds for slowness), the worst kill was acknowledged in 5.5 s and fresh in 11.6, against goals of 1.5 and 3. The profile of a shard that had moved shows 37% of its time
in reads that fill its caches, for about a minute. It replays and catches up on one thread meanwhile. Admission also held writes back while results were late, so it now lets a backlog in after a change of owners. A rehearsal fills no operator's cache, since it is thrown away.

The replay's length is the lever that we know of. At 120,000 events/s (`5923ff56`, one run each on two sets of machines), a kill was acknowledged in 1.7 s and fresh in 12.2 s with a cut every 2 s, and in 0.5 and 6.1 s with one every 500 ms,
for about 5% more CPU. A pause 70 s later took 17 and 22 s, or 9 and 15 s. Those runs came before the changes to the choice of heirs and to admission. [Warm replicas](warm-replicas.md) came next.
