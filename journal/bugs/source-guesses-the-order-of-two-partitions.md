# A source guessed the order of two partitions' records in silence

**Found by** an independent tester (a model) of the connectors, and by one of the manual's caveats.

**How it showed.** A correction in another partition was in neither the table nor the rejects, after a restart or under a slow clock. With `timestamp_column`, ties went to the record that was read last. After a follower's death, an old record beat a newer one.

**Cause.** Shards left a record out without telling its reader. Sources with `timestamp_column` skipped `KeyOrder`. And a partition's end is its high watermark, so a record that a dead follower lacked seemed to have come later.

**Fix.** Shards keep the records that they leave out until those are settled. The reader asks for them after each batch, and lists them before it reports its progress. Ties stall with `timestamp_column` too.
Kafka's admin client cannot ask for a leader's true end. So a record that seems later, but has an earlier timestamp from the last 45 s, is a tie, and entries settle 45 s later.
Letting the timestamp decide there would have dropped the corrections of a producer whose clock is slow.

After a restart, timestamps still decided between records that a running reader would have seen come in turn. `RecordArrivals` now marks the records that came in a gap between two looks: over 2 s between readers, or 10 s within one. Such a record is a tie, whichever is read last.
The later timestamp still keeps the row, so `accept_partitions` gives the right table if the clocks were right.

**Test.** `KeyOrderTest`, `RecordArrivalsTest`, three cases of `GrowthTest`, and the control of `close_records_go_by_timestamps`, which kills all nodes.

**Cost.** A new kind of store, and one question to all shards for each batch of a keyed topic with several partitions. Entries last about 70 s instead of 20 s. Speed was not measured.
A producer that spreads a key's records over partitions can stall its source at any outage.

## What is left

A restart can turn a win into a stall. It must: afterwards, a correction from a slow clock and a record that was truly earlier leave the same topic.

Timestamps still decide if the second record comes before a reader has looked since the first was saved. A stall there would stop each key that moves under load, which the manual allows.
For the same reason, no record of an added partition is marked: each doubling during an outage would stall.

A fixer (a model) tried that stall: `KeyOrder` took each moved record for a tie unless it came after the other was saved. `close_records_go_by_timestamps` then passed, but two cases of `KeyOrderTest` failed, in which a later timestamp must decide. It was undone.
No rule can keep both. Two records that come between two looks leave the same topic in either order, so a slow clock's correction cannot be told from an earlier record with a right clock.
To store the look that first saw each record would shorten the window of a source that lags, but not close it. That was not built.

While the cluster refuses writes, nothing is saved, and [no record is marked](open-transaction-lets-timestamps-decide.md). In `refused_source_guesses_the_order`, the disks are full and the correction comes 5 s after its record. All six sources kept the old value, with no stall or reject.
