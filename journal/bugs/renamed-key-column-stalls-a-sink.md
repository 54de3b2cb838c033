# Renaming a column of a sink's `key` stalled it

Found by an independent tester (a model) of what Dunlin assumes of other systems.

**How it showed.** The rename succeeded, and the sink stalled until it was altered.

**Cause.** A rename changed other options that name columns, but not this one.

**Fix.** It does from level 8 on, and the drop of such a column is refused.
An Avro sink also stalled at the rename of its relation's key, since the keys got another schema. Their fields now keep their first names. To refuse the rename would have broken the promise that sinks follow one.

**Test.** `SinksBeyondKafkaTest.itsOwnKeyFollowsARename` and `AvroTest.aSinksKeysKeepTheirNamesThroughRenames`.

**Cost.** None.
