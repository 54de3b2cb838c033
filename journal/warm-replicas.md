# Warm replicas: what a failover waits for

## The problem

With the state tree a new owner loaded nothing, and results were still late for 10 s after a kill, and for 21 s with 90 million payments. Nobody knew why that grew with the data.

We printed each shard's progress five times a second, and profiled the heir's thread. The first run had four nodes of one shard on five cores, the 3,000 views, a million cards,
3 million payments and 20,000 events/s (`08332dc8`).

| from the kill | |
|---|---|
| 0.26 s | the roster |
| 0.36 s | logs open, handshake over, epochs close again |
| 0.57 s | the shard is open. It has 6 epochs to replay, which is the least that it can have |
| 2.0 s | the first new version |
| 4.3 s | caught up |

So detection, the vote, the logs and the handshake took under a tenth of it. In those 5 s the heir's thread used 3.0 s of CPU:

| | share |
|---|---|
| reads that fill the caches of followed aggregates | 20% |
| the same for thresholds | 17% |
| the same for joins | 7% |
| the same for aggregates that nobody follows | 16% |
| all that a warm shard does too | 40% |

That was after one minute of load. Each miss reads a block in every run that has the key, and a threshold's window or a join's side takes longer to scan the more it holds. That is the growth.

**A wrong guess.** We suspected that cuts waited behind merges, so that the safe cut fell back as the data grew. At 25 to 45 million payments on five machines it was 10 to 37 epochs behind,
which is 1 to 3 s, as it is with little data.

## The options

| | steady cost | what is left of a failover |
|---|---|---|
| cold: open the files, and replay | none | reads, which grow with the data |
| cold, with cheaper reads: many epochs in one sorted batch, on several threads | none | Not built. By the shares above it would at best halve the time, and the growth would stay. A threshold's 20,000 keys lie in as many blocks however they are sorted |
| **a warm replica**, fed from the checkpoints | 4% to 5% of CPU, and a second copy of the followed caches | a replay of 1 to 3 s at a warm shard's speed |
| a [shadow](shadows.md) for every shard, fed with the owner's inputs and parcels | every shard's work twice | the handshake, and what the shadow lags by |

The design asked for the first and the last. Both were built, and the third came of the profile above. These runs are on one set of five machines of 4 cores, with 10 million cards, 20 million payments of history and 120,000 events/s.
Each cell is one fault, in seconds until acknowledged and until fresh, and all answers were right. A fresh of 0 means that no write took over 2 s.

| | commit | kill | pause | CPU in a profile before the faults | links an event |
|---|---|---|---|---|---|
| cold, with a million cards, on other machines | `aec53e6d` | 0.7, 10.4 | 4.0, 17.4 | | |
| warm replicas | `d7c1ce50` | 0.7, 3.7 | 2.0, 4.7 | 1, of which warming is 4.9% | 752 B |
| shadows | `d7c1ce50` with `--standby` | 1.9, 8.8 | 1.8, 2.9 | 1.8 | 911 B |
| warm replicas, with the changes below | `ff5dad37` | 1.0, 0 | 1.6, 2.8 | | |

Shadows gave the first new version sooner. But after the kill results were late a second time, and the paused node's return made them 3 s late. We did not profile that. At 1.8 times the CPU they cannot be the default.
That way is `--standby` from `b2203d62` to `4330054a`, and was then removed. Planned moves still use a shadow. Warming also took 4.9% of the CPU at 250,000 and at 400,000 events/s, and up to 18% in the first minute, while the caches filled.



## How a replica is kept warm

An operator's store is the sum of its input, and what it stores does not depend on how that input was cut into calls. So a checkpoint *is* an input: two seconds of it, already matched, routed and folded,
and already on the replica's disk. The replica gives it to the same operators, lets them write to memtables, and then replaces those by the checkpoint itself. No message was added, and an operator needs only to say which of
its stored rows it derived. A join joins nothing: it counts each side's changes as reads of the other, and fills the side that is mostly read.

A cache is either brought up to date or dropped at each cut. It is dropped if its operator has no follower or has halted, if a checkpoint was missed or is very large, and if memory is short.

The heir must be known in advance. At first every node worked it out from the roster, by an even matching. But one failure then gave three shards in four a new heir, and the return did so again. So the heir is now the second
of its group, the order of followers starts no new term, and a roster changes an heir only if it is unfit, or to even out a node whose groups are at rest.

## What else the machines showed

- **The heir waited for a core for over half of the time that it could run.** A failure starts copies to the new replicas, and those, their links and the merges took over a core of four. They now pause until the node has caught up, for 5 s at most.
- **A third of a warm replay was for checkpoints:** encoding, and the input of views that nobody follows. A worker gives such chores half of its turns once it has been busy for a while, which a replay always is. They now wait until it has caught up.
  The first version of that forgot to encode a cut that a chore had completed, which `RecoveryTest` found.
- **Warming took a tenth of all CPU in an overload,** and half of the workers' time after a cold start. It was to stop when over four epochs were unfinished, but an overloaded cluster makes longer epochs and not more. It now goes by how long they take, and replicas fill one at a time.
- **Waiting cuts are a debt.** An heir takes them before it acknowledges a write, and sixteen took 3.8 s. So at most eight may wait.
- **With 200 million payments, the table was the largest part of the replay.** An owner asks one filter whether a key is new. Its heir had none, so it asked every run, and built that filter from the disk meanwhile: 2 to 2.6 s of CPU for each heir,
  against 0.12 s for a shard that stayed. A warm replica now builds the filter too, and adds each checkpoint's keys.
- **Every return from a pause or a partition refused one write.** The node told a Java client that it was ready, on a connection that could no longer write. It now ends that connection at its next heartbeat.

## Parcels still do not outlive a change of owners

In all changes of owners on five machines but cold starts, the handshake ended at most 82 ms after the logs had opened, and 103 ms after the roster. That is all that nested names could save. The rows for the heir must be sent again either way.

## Can the checks fail?

`RecoveryTest` warms half of its heirs through a random choice of earlier cuts, and compares all that they do with a run that lost nothing. We planted eight bugs.

| | bugs |
|---|---|
| caught by its seeds | a missed cut keeps the caches; the tree is not extended between two checkpoints; the rows that the operators stored stay in the tree; a top-N takes only its leaders; a join's cache skips the changes |
| caught by cases that were written after those missed them | an operator that loses its followers keeps its cache; a filter lacks a checkpoint's keys (`IncrementTest`) |
| not caught, and harmless to answers | a replica that is short of memory keeps its caches, until the next cut drops them |

The simulator at first missed even an aggregate that skipped half of its checkpoints. Only 3 of its 3,000 heirs were warm, since replicas waited for five calm seconds. They now wait for three calm cuts, and 11 seeds in 100 catch that bug.
A term that ignores a new owner within one group fails 15 seeds in 20.

## A cold start

Taking writes came 1.5 s sooner once definitions were [recapped](query-versions.md). The replay of about 25 epochs still takes 12 s or more, with 20 million payments as with 200. Over a third of the CPU goes to the compiler, and over a quarter to reads in code that is not
compiled yet. Each worker also waited about 2,000 times a second, which we took for the disk. But reading each shard's newest 250 MB ahead gave 13.3 s against 14.2, on other machines, so it was left out.

## What is left

- A replica needs some tens of seconds of slack to fill. A second failure within that time, or one in an overload, meets a cold heir. About half of the heirs also change when shards move back.
- Window functions and views that nobody follows are not kept warm.
- With 200 million payments the heaps held as much as the caches may take, and three replicas in four were not being warmed. We take it that they had given way to the owners' past windows. The two warm heirs of that kill used a tenth of a core, and the two cold ones held results up for 13 s.
  We tried giving replicas a right to a third of the caches' memory (`cc3725b5`), within which they evict as owners do. The first new version then came 3.9 s after the roster, against 8.5, and the nodes had caught up after 9.8 s, against 12.7.
  That was one kill on other machines, and its cost to the owners in a long run is not measured, so it is not in yet. It is the next thing to try.
- At 60% of the sustained rate only the first of five faults met its goal. Four nodes then have little time to spare for the copies, the moves back and the filling of new heirs, and the next fault came before those had ended.
