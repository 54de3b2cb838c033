# A source guessed the order of two partitions' records in silence

**Found by** an independent tester (a model) of the connectors, and by one of the manual's caveats.

**How it showed.** A correction in another partition was in neither the table nor the rejects, after a restart or under a slow clock. With `timestamp_column`, ties went to the record that was read last. After a follower's death, an old record beat a newer one.

**Cause.** Shards left a record out without telling its reader. Sources with `timestamp_column` skipped `KeyOrder`. And a partition's end is its high watermark, so a record that a dead follower lacked seemed to have come later.

**Fix.** Shards keep the records that they leave out until those are settled. The reader asks for them after each batch, and lists them before it reports its progress. Ties stall with `timestamp_column` too.
Kafka's admin client cannot ask for a leader's true end. So a record that seems later, but has an earlier timestamp from the last 45 s, is a tie, and entries settle 45 s later.
Letting the timestamp decide there would have dropped the corrections of a producer whose clock is slow.

After a restart, timestamps still decided between records that a running reader would have seen come in turn. Format 8's `RecordArrivals` marked the records that came in a gap between two looks: over 2 s between readers, or 10 s within one. Such a record was a tie, whichever is read last.
The later timestamp still keeps the row, so `accept_partitions` gives the right table if the clocks were right.

**Test.** `KeyOrderTest`, `RecordArrivalsTest`, and `GrowthTest`.

**Cost.** A new kind of store, and one question to all shards for each batch of a keyed topic with several partitions. Entries last about 70 s instead of 20 s. Speed was not measured.
A producer that spreads a key's records over partitions can stall its source at any outage.

## Timestamps no longer decide

Those marks left two losses. A correction from a slow clock lost in silence if it came before its record was saved, or while the cluster refused writes: on full disks, all six sources kept the old value.
No rule can close that and still let keys move under load. Two records that come between two looks leave the same topic in either order. A fixer (a model) had tried a stall, and undone it since two tests wanted a later timestamp to decide.

From level 9 on, `RecordPair` asks for proof: one partition, revisions, or a record that reached Kafka after the other was saved. All else that differs is a tie, so the marks for gaps, stalls and open transactions are gone.
Writing it as one rule showed three more holes:

- A partition's next record passed if its previous one had equalled the other partition's. An entry now keeps that as a *latent* doubt.
- A later timestamp ended a tie, often before the reader had asked for it.
- A delete with its row's revision was left out if its timestamp was earlier.

An added partition must not stall each doubling. When its barrier opens, its records count as later than the version of that moment, and an earlier timestamp still makes a tie. To trust an added partition for good was weighed, but a key that is sent to it and to an old one days later would again go by timestamps.
Only Debezium's is trusted for good, once a transaction has needed it before its barrier opened, since those are saved in the database's order.

The row of a tie is still chosen by the timestamps. To let the last record read win would have deleted the store of records that were left out, but `accept_partitions` would then give a wrong table even with right clocks.

**Test.** `KeyOrderTest.everyKeyEndsWithItsLastValueOrIsTied` reads random histories in random orders. `GrowthTest` has the slow clock, and `BusyTopicTest` doublings under load and kills.

**Cost.** A producer that spreads a key's records over partitions stalls its source as soon as two come close together. So can one that learns of added partitions later than another.

## Nor does an added partition

An independent tester (a model) reproduced two losses that this left.

**A key that goes back.** One producer moves a key to an added partition, and another, with old metadata and a slow clock, corrects it in the old one. The source kept the older value, and ran on.
That topic is the same, byte for byte, as one in which the key moved once, so a source must either stall at both or lose one. It now stalls: the barrier still orders the reading, but counts as proof only for Debezium, which has one producer.
To trust only the records that a look had seen in order was weighed. It narrows the loss to the time between two looks, or to an outage, and does not close it.

**Cost.** A doubling under load can stall a table with no revisions. Pausing the producers avoids that, and `accept_partitions` gives the former behaviour to those who trust their clocks.

**A bad record that is read first.** Its key had no row yet, so it was only listed, and the key's earlier record then came from another partition and stayed.
Such a record now leaves a *mark* in `KeyOrder`, which is ordered like a delete but never applied, so the other record is a tie. A real delete would have needed no new code in the shards, but could take a row that another writer had just stored.
The first marks had no time of arrival, and so stalled a topic whose producers had rightly paused for its growth.
So did the last report of the reader that scans the backlog: it showed the added partitions as running before any reader had looked at their ends.
To stall at every bad record of a topic with several partitions would have stopped ordinary topics at each bad new row. That is done only if the key cannot be read.

**Cost.** One more write for a batch with such records. A mark has no revision, so a good record of its key that comes to another partition within seconds stalls even a table with revisions.

**Test.** `GrowthTest.soDoesOneThatGoesBackFromAnAddedPartition`, `aBadRecordStallsItOnceItsKeysEarlierRecordIsRead` and `oneWithNoKeyStallsItAtOnceThoughTheTableIsEmpty`.
