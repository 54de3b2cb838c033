# A Kafka sink with many keys stalled for good at a new snapshot

Found by an independent tester (a model) of the manual's admitted limits.

**How it showed.** With 450,000 keys on small heaps, a `DROP COLUMN` stalled it.

**Cause.** The topic's keys had to fit in memory.

**Fix.** `KeySet` moves to 16 logs on the disk, by hash, and replays one at a time, splitting again where needed. To take the keys in ranges instead would read the topic and the snapshot once for each range.

**Test.** `KeySetTest`, and `SmallNodeTest.manySinksShareTheHeapAndTooManyKeysGoToTheDisk`, which had asserted the stall.

**Cost.** Scratch space for the key of each record that is read after memory is full. The time was not measured.
