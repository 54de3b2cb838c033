# What a routing term waits for

## The problem

Format 8's release got through 40 kills of 800 nodes with one routing term of 5.5 s. With spares, a term [took 45 to 70 s](where-the-time-goes.md#what-the-turns-showed).
We suspected long replays, the resends to three runners, spares that start over, and the writes that are let in meanwhile.

## The cause

**It waited for the owner that lagged most.** Spares hide such an owner, so among 266 there is often one that is many seconds behind, on a machine that cannot catch up. The release had none, since everybody waited for each owner all the time.
A new term drops the rounds that are under way, and only owners sent those again. So no version finished until that owner had made up its whole lag. Subscribers then fetched the versions that they had missed, and waited for it once more.

These are 48 simulated nodes on shared machines, in one seed. One machine has 60% stolen, and an owner there is 6 s behind when the term begins.

| | the other clients' p99 in the worst 2 s, ms | until it is under 1 s again |
|---|---|---|
| before | 9,803 | 10 s |
| **spares send again, and answer for their owner** | **2,790** | 4 s |

The real run's logs are gone, so that this was its cause too is argued. It fits, since the owner that asked for the term was one that lagged.

## What changed

| change | alone, on twelve nodes with one owner's workers stalled |
|---|---|
| A spare that is ahead of its owner when a term begins sends its own rows and feeds again | Versions go on. But a subscriber still waited 4.6 s for those that it had missed |
| An owner passes a lookup, or a question for missed changes, to a spare that is ahead | Twelve lookups and one resumed subscriber took 4.3 s, and now under 1.5 |

With both, the longest wait through a term fell from 5.0 s to under 1. The second also acts with no term, as when a subscriber's host has died.

We first had a spare send only the epochs that its owner had yet to finish. But a third shard that replays needs older ones too, and the owner's resends wait in its worker's queue.

No real routing term has been timed with these changes. A later run without them had one of 24 s, in a cluster that was already overloaded: an heir with no copy had to replay 49 epochs, whose rounds were gone. That replay took 20 s of it, and these changes do not shorten it.

## What is left

- The rounds that only the lagging owner needs are still done again by all. On its starved machine that made the 2 s above.
- The handshake waits for every owner's event loop.
- Scans and commits wait for an owner that lags.
