# Deaths and returns

## The problem

In the simulator a kill cost 65 ms. On [120 real nodes](where-the-time-goes.md#what-the-120-showed-this-time), a kill of six held some results for 10 s, and so did their restart.
With 40 of 800 dead, every rare case happens at once: in 20,000 draws, 13.3 owners died on average, 1.2 of them together with a spare, and 81 logs lost a keeper.

This is the first run's kill, from its logs:

| seconds | what happened |
|---|---|
| 0.5 | the vote. The one dead owner had a spare that rested |
| 1.0 | that spare asked for a routing term, which took a second roster |
| 1.4 | logs opened, and the owners shook hands |
| 5.0 | the heir had replayed 19 epochs, on the starved machine that had made it rest |
| 7.1 | all owners had worked off what had gathered |
| 8.4, 10.1 | the last two subscribers went on. No log said why |

Nodes now log why a routing term begins, and what their subscribers waited for. In later runs that was nearly always a fetch of missed versions, which waits for the slowest owner.
We first blamed a timer, since a feed waited just 10 s for a lost version. It does not fit that run's order of events, but it is now 1 s.

A routing term costs more as the cluster grows, since every shard sends every round since the checkpoint again. On 800 nodes two of them took 31 and 44 s to give a version. A starved heir and builds had their part in that.

## What changed

[The manual](../docs/internals/runners.md#promotion) describes the result. Each of these began a routing term:

| case | now |
|---|---|
| the heir rests, or has just returned | it replays within the term |
| the heir is behind the last checkpoint | it takes its whole backlog first |
| the standby lags, and the other spare does not | the roster picks the other |
| the heir has owned the shard before | it is promoted. The roster says when it gave way, so one that has skipped that starts afresh |
| the heir has ever been out of the roster | [a bug](bugs/returned-node-begins-a-routing-term.md) |
| a returned node was seated in another group | [a bug](bugs/returned-nodes-take-other-seats.md) |
| an owner dies while another shard replays | its heir sends the old rounds, from its own `Sent` |

**A replay needs no routing term.** Runners already kept their hops for 8 s, to mend lost messages. They now keep them until a checkpoint has passed them, and the heir asks for all hops of a round at once.
Only its neighbours send again, and no log, session or feed of another shard is disturbed.

On 81 simulated nodes that share busy machines, an owner and one spare were killed, and the other spare was made to start from nothing. These are the longest waits of all other clients, with two seeds:

| | ms |
|---|---|
| with a routing term | 1,790 and 1,377 |
| **within the term** | **692 and 482** |
| no fault | 243 and 240 |

**A replay can be raced.** A new spare opens at the next checkpoint, and none completes during a replay. On 800 nodes two sound replicas so stood by for 40 s while a starved one replayed. Such a spare now goes back to the last checkpoint, and asks like an heir.
The first rule for that was "when the owner is late". In an overload of 800 nodes all owners were late, and every returned node added its asks to the load. It is now only for an owner that replays.

**The vote was bound by CPU.** On 800 nodes it took 2.6 s, and two candidates did not run for most of a second. Each drafted a whole roster, of 40 to 100 ms, for every new accuser, and counted thousands of charges again for each dead node. The next run's vote took 1.2 s.

**A kill sets off less.** Substitutes were the nodes with the lowest numbers, so all six shared two machines. They are now spread, keep no second shard warm, and copy no history for 45 s while two replicas are complete.
The price is that a shard whose node is gone for good has its third copy 45 s later. None of these was timed by itself.

**A returned node runs no spare until its machine has room,** or its shard has no other. Loading 3,000 views, compiling and catching up at once had made its machine's other spares lag. This was not timed by itself either.

**A spare that lags is bounded in time too.** At the true size one was 38 s behind with a full heap. Only its backlog had counted, and not its unfinished epochs or their plans. We do not know which of those filled it, and the true size was not run again.

## What it comes to

`MassKill` has 57 simulated nodes on three hops and shared machines. During a replace it kills an owner with a spare, an owner whose standby lags, and one more node. They return, and are killed again.

| 12 draws | p99, ms | longest wait | routing terms |
|---|---|---|---|
| no fault | 313 to 348 | 389 | |
| the kill | 290 to 500 | 639 | 0 |
| the return | 281 to 325 | 387 | 0 |
| the second kill | 278 to 454 | 520 | 0 |

Eight more draws, an hour of changes to the trees and the trigger later, had no routing term either. But their kills had a p99 of 391 to 607 ms and a longest wait of 737, and we did not find which change cost that.
While the standby that lagged still got the shard, each of four draws on 81 nodes had a routing term, and waits of 4.0 to 4.7 s.
On 800 real nodes, a kill of 40 had 13 promotions and no routing term. But that cluster was overloaded before the kill, so it gives no waits.

The simulator now fails a run in which a node asks for a term with no excuse. Its fault `LOSE_RUNNERS` kills an owner whose heir lags or rests.
In 112 seeds the code was patched so that most heirs lost their copy and every new spare went back. They had 89 replays and 1,430 such spares, and all passed.

## Options that lost

| option | why |
|---|---|
| No substitute for 45 s | A checkpoint needs three nodes, and writes stop after 20 s with none |
| A gone round of the write route's answers has its gateways repeat those writes | It would remove one more cause of a term. But a repeat of a declined piece might pass a later write, and we did not prove that it cannot |
| Planned moves during another shard's replay | Built. A spare has no answers for the writes that came before it heard how the term began, so that took a second term |
| A substitute leaves its own shard, to run one that has no spare | It needs all the history first, and is not at home there |

## Five of nine

`-Ddunlin.logQuorum=5` gives [a wider log](wide-log.md). These are 20,000 draws on the real roster of 800 nodes, and two seeds of 81 simulated ones. The two columns' builds were 20 minutes apart.

| | four of seven | five of nine |
|---|---|---|
| kills of 40 random nodes that stop all writes until some return | 6.9% | 3.6% |
| the same for five whole machines of 100 | 2.4% | 1.6% |
| logs that recover after such a kill of nodes | 81 | 99 |
| p50 and p99 with no fault, ms | 157, 220 and 160, 221 | 162, 225 and 162, 223 |
| messages a second for each node | 998 and 964 | 1,005 and 1,007 |

Losing all three replicas of a shard is 3.0% of either. Five of nine sends a third more log bytes, and bytes are what limits 800 nodes, so four of seven stays the default. Choose the other where links have room, and mass failures are likely.

## Five nodes

There [a standby replays from the last checkpoint](returns-and-overload.md#a-failover-among-five-nodes). Closer checkpoints had gained nothing, and the reason was the spread of their writes: it took 60% of the last interval, and the next cut waits for the last.

```sh
bench/stalls/stalls.py ./dunlin --nodes 5 --cores 6 --grid-width 32 --epoch-millis 0 --views 3000 --rate 400000 --cards 2000000 \
  --warm-up 10 --ramp 20 --seconds 8 --heap 12g --generator-heap 12g --seed 7301 --phases quiet,kill-owner
```

| seeds 7301 and 7302, right answers | every 2 s, spread over 60% | every 0.6 s, spread over 10% |
|---|---|---|
| the latest result after a kill, ms | 1,378 and 1,803 | 1,024 and 938 |
| the same for a bystander | 982 and 1,353 | 740 and 562 |
| p99 with no fault | 471 and 175 | 148 and 171 |
| cores for each node, with no fault | 3.46 and 3.10 | 3.68 and 3.70 |

The first run's host was busy. So about 1 s is in reach, for up to a fifth more CPU. The highest rate was to fall by 5% at most, so the default stays, and **misses the goal of 1 s.** A short interval now gets the short spread.

## What is left

1. **Routing terms remain** for splits, cold starts, an heir that is not at home or has a second shard, and a death in a term's first seconds. Their handshake still waits for every owner, and makes every wide log recover.
2. **A spare that rests, and an owner that hands over, lose their caches.** So warm standbys stay, in large clusters too.
3. **A shard that has lost two replicas has one runner** until a node returns. If that one is starved, all results wait for it.
4. **Scans, commits and Kafka's records** still wait for a stalled owner. Lookups by key and missed changes now go to its stand-in.
