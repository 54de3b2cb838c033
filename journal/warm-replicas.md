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
| a shadow for every shard (`--standby`), fed with the owner's inputs and parcels | every shard's work twice | the handshake |



## How a replica is kept warm

An operator's store is the sum of its input, and what it stores does not depend on how that input was cut into calls. So a checkpoint *is* an input: two seconds of it, already matched, routed and folded,
and already on the replica's disk. The replica gives it to the same operators, lets them write to memtables, and then replaces those by the checkpoint itself. No message was added, and an operator needs only to say which of
its stored rows it derived. A join joins nothing: it counts each side's changes as reads of the other, and fills the side that is mostly read.

A cache is either brought up to date or dropped at each cut. It is dropped if its operator has no follower or has halted, if a checkpoint was missed or is very large, and if memory is short.

The heir must be known in advance. It follows from the roster, and is not stored in it: a place in the group's order would have been more stable, but each change of that order starts a new term of the log.

## What else the machines showed

- **The heir waited for a core for over half of the time that it could run.** A failure starts copies to the new replicas, and those, their links and the merges took over a core of four. They now pause until the node has caught up, for 5 s at most.
- **A third of a warm replay was for checkpoints:** encoding, and the input of views that nobody follows. A worker gives such chores half of its turns once it has been busy for a while, which a replay always is. They now wait until it has caught up.
  The first version of that forgot to encode a cut that a chore had completed, which `RecoveryTest` found.
- **Warming took a tenth of all CPU in an overload,** and half of the workers' time after a cold start. It was to stop when over four epochs were unfinished, but an overloaded cluster makes longer epochs and not more. It now goes by how long they take, and replicas fill one at a time.

## Parcels still do not outlive a change of owners

In every failover that was timed, the handshake ended 0 to 35 ms after the logs had opened, and 32 to 76 ms after the roster. That is all that nested names could save. The rows for the heir must be sent again either way.

## Can the checks fail?

`RecoveryTest` warms half of its heirs through a random choice of earlier cuts, and compares all that they do with a run that lost nothing. We planted seven bugs.

| | bugs |
|---|---|
| caught by its seeds | a missed cut keeps the caches; the tree is not extended between two checkpoints; the rows that the operators stored stay in the tree; a top-N takes only its leaders; a join's cache skips the changes |
| caught by a case written after the seeds missed it | an operator that loses its followers keeps its cache |
| not caught, and harmless to answers | a replica that is short of memory keeps its caches, until the next cut drops them |

## What is left

- A replica needs some tens of seconds of slack to fill. A second failure within that time, or one in an overload, meets a cold heir. The heirs also change while shards move back.
- Window functions and views that nobody follows are not kept warm.
