# Memory for standbys, and what is evicted first

## The problem

Owners kept past windows for thousands of epochs, so they filled any budget, and standbys were dropped at 7/8 of it. An eviction also outlasted its cause:
a prefilter refused to refill until its next age, about 8,000 epochs later, and a join's limit grew by a byte for each key that it was asked for.

A takeover now logs the size of its standby's caches. On five nodes of 640 MB, with 3,000 views, 3 million cards and 50,000 events/s, all nine standbys of three kills had **0 MB**.
Those cold takeovers still caught up in 0.7 to 0.9 s, since the state was minutes old. With 900 MB and 80,000 events/s they took 1.0, 2.9 and 1.7 s. Each is one run on a busy machine, with no checked answers.
`hour-six` with a retention of 90 s hides this more: the takeovers that we read took 0.4 s.

## What was built

- **Past windows go first,** the older half at a time, from every operator, before anything current. That begins at 7/8 of the budget, whatever a shard's share.
- **A standby has a third of an owner's share,** which owners cannot take. It may hold more while a sixteenth of the budget is free.
- **An operator refills as soon as there is room for all that it had.** With less room it would only be evicted again.
- **Past 128 members both followers keep a shard warm.** 300 real nodes ran with it, but with no kill.

## The design that lost: standbys that evict as owners do

[Warm replicas](warm-replicas.md#what-is-left) named this as the next thing to try. It is `32900a19`. A standby whose current windows do not fit reads them again for every checkpoint, so it thrashes just when the node can least afford it.

One node's CPU over 25 s, on three nodes of 450 MB with a million cards at 20,000 events/s. The first two ran side by side. The third ran later, and has other changes too.

| | samples | warming | evicting | reading groups |
|---|---|---|---|---|
| before | 14,255 | 0.1% | 0.2% | 3.1% |
| standbys evict anything | 22,691 | 16.5% | 5.0% | 16.2% |
| standbys evict only the past, or else drop all (`bf49c89e`) | 14,248 | 2.8% | 0.6% | 3.0% |

On a quiet machine of 32 cores, five nodes of 900 MB could not hold 130,000 events/s with 3 million cards, before or after. Two runs before were 6 and 18 s behind after 71 s, and the one run of `32900a19` that ended had a p99 of 41 s.
The other three were ended at their time limit, so that comparison says only that this design lost.

## What is not known

**No gain in a failover has been measured.** The last design costs no more than before where memory is short, by one profile. Whether standbys stay warm in the sixth hour needs a run in real time, over a loaded history, with memory that holds the current windows.

A returned node had its share after 8 to 11 s in the runs above, while the cluster kept up. In an overload it took 25 s or more. `MigrationReplicas` then gives way for up to 30 s after *each* change of owners, its own gains included. Counting from the last failure alone is the next thing to try.
A late correction's reads still wait in turn.
