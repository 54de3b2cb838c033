# A source guessed the order of two partitions' records in silence

**Found by** an independent tester (a model) of the connectors, and by one of the manual's caveats.

**How it showed.** A correction in another partition was in neither the table nor the rejects, after a restart or under a slow clock. With `timestamp_column`, ties went to the record that was read last. After a follower's death, an old record beat a newer one.

**Cause.** Shards left a record out without telling its reader. Sources with `timestamp_column` skipped `KeyOrder`. And a partition's end is its high watermark, so a record that a dead follower lacked seemed to have come later.

**Fix.** Shards keep the records that they leave out until those are settled. The reader asks for them after each batch, and lists them before it reports its progress. Ties stall with `timestamp_column` too.
Kafka's admin client cannot ask for a leader's true end. So a record that seems later, but has an earlier timestamp from the last 45 s, is a tie, and entries settle 45 s later.
Letting the timestamp decide there would have dropped the corrections of a producer whose clock is slow.

**Left.** A new reader does not know when earlier records arrived. It goes by their timestamps, and so may list a record that would have won or stalled.

**Test.** `KeyOrderTest`, and three cases of `GrowthTest`.

**Cost.** A new kind of store, and one question to all shards for each batch of a keyed topic with several partitions. Entries last about 70 s instead of 20 s. Speed was not measured.
