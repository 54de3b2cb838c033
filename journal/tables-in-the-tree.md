# Tables in the state tree, and expiry by a sweep

## The problem

Tables lived in the heap, with a private cold tier beneath and an index by age beside. A failover loaded all of them. Outcomes of writes and changes
for subscribers each had a share of the heap, so how long they lasted depended on the load, and `dunlin chaos` failed on small heaps.

## No cache of rows

A new payment needs only the filters, and a revision is of a row from anywhere in six hours, so a cache of rows would seldom hit. A piece reads its keys
once into `KnownRows`, and the rules for conflicts, partial rows and revisions all look there. Before, a table with a revision column looked each key up three times.
Transactions run the same `Judge`, with no store.

The aim was one cache miss for a new key. It is one for each run, and that was **not met**. On five machines at 250,000 events/s, the check took 9.5% of all CPU, and two thirds
of that was the search for a key's page, which `PageFinder` has replaced since.

## Finding the old rows

The tree is sorted by the key's hash, and 2% of the inputs have a time from anywhere. So every run's time bounds cover everything, and no file can be dropped whole.

| option | |
|---|---|
| A second store, by time (argued) | Rows leave oldest first. But it is a second copy, or else a random read for each row that expires. `ALTER TABLE` would have to build it |
| A store for each stretch of time (argued) | Files drop whole. But a new key asks every stretch's filters, and the stretches must be made again when the time column changes |
| `discardBefore`, with no retractions (argued) | It holds for good, and a retention can be reset or lengthened. The views need the rows anyway |
| **A sweep round the circle of hashes** | No index and no extra disk. Each slice is an arc, so it is the same after a split, and even hashes pace it whatever the times are |

The price is that rows leave in no order, and late by up to one turn. A sweep passes 16 rows for each that is written, which makes a turn a sixteenth of the retention.

I guessed that this would cost about 1 µs for each row that expires. The first version took 9.5% of a node's CPU, with the full set at 12,000 events/s and a retention of a minute:

- It decoded every column of every row, and only then compared the time. Now it decodes the time first.
- Rows that had expired lay beside their retractions until a merge, passed the filter, and were sorted and cancelled again in each turn. A whole turn now leaves a lower bound on the times, and
  the next scan starts there.

In the same run it then took 2.0%. Other changes landed between the two, and the node's CPU fell by a quarter in all.

## What expiry still costs

Each expired row goes through every operator as a delete. No view drops a whole slice: that would take a rule for which windows a horizon empties, under joins too, and was not built.
[A later entry](expiry-under-load.md) weighs it, with measurements.

On five machines with the full set and a retention of 5 minutes, 150,000 events/s held until expiry began, and then fell behind with half of the cores idle. Three causes were changed
afterwards, by reading the profile, and **that run was not repeated here**:

| cause | change |
|---|---|
| A node that is behind stretches its epochs, and did so to those for expiry too, in which all writes wait | Those close at once |
| A top-N read its whole partition again each time that its spare rows ran out, and they only doubled: 12% of one node's CPU | They grow by several doublings at once |
| A write with a row in its last minute had a trial: 4% | The margin is 15 s |

## Lasting for a set time

An epoch's age must survive restarts, or a cluster that restarts daily would never forget. So a shard keeps dates of its past epochs in its tree, thinned to a sixteenth of their age.
A day takes under 300. Checkpoints of two owners get mixed, so the dates follow from logged times alone, and not from a node's settings.

Old outcomes go by the same sweep, since each must leave its producer's trace. Changes leave none, so they go by `discardBefore`, which is not logged. They are stored by relation and
32 epochs, so that catching up costs a lookup for each. Under the full set they take 29 bytes for an event in each copy.

`dunlin chaos --memory-per-node 192m --for 100s --seed 71` then passed, with its check unchanged. That was one run, with four faults.

## One budget

Filters and operators' caches share one budget. What cannot be evicted is a few huge partitions in use. Refusing all writes for those, as before, no longer works: an idle
partition is evicted, writes resume, and it is read again, larger each time. So the operator that holds the most is suspended.

Tests with wide rows and small heaps found two more faults. Reads were sliced by rows alone, so `sum(k)` over rows of 2 kB was "too large". And a build was paced by the
memory of the node that paces it, while its rows piled up on others.

## A retention's time zone

A `TIMESTAMP` was read as UTC, so `now()` from a western session expired hours early.

| option | |
|---|---|
| Read it as UTC-12 (argued) | Never early. But a count over the last 24 hours would silently cover 36, and a retention of 5 minutes would fill the disks |
| The zone of the session that sets it (argued) | From Tokyo, that expires times in UTC nine hours early |
| Learn the zone from how old rows look as they arrive (argued) | It fails for times in the future, such as the end of a booking, and one late row would keep all others for hours |
| Refuse a definition that names no zone (`700ebdd8`) | It is never silently wrong. But it refused the retention of Tollgate's own payments, as the released benchmark sets it, and every other program that had followed the docs and sent UTC. Those gain nothing |
| **The westernmost of UTC and that session's, with writes from further west refused** | Programs in UTC see no change, and `now()` from a western session is safe. HTTP rows and the Java client have no zone, so their times mean UTC, as they always did. Local times sent that way still expire early unless the zone is named |

Tables of format 4 keep UTC, as their release documented. A replay of their logs must refuse and expire the same rows.
