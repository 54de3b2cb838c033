# A test asked for a new topic too soon

**How it showed.** `SourceTest` once failed in `Rig.createTopic`, with `UnknownTopicOrPartitionException`, after it had deleted a topic and made it again. The same code had passed before.

**Cause,** by the stack and the code. The rig waited until its producer knew the name, which the producer's cache of the deleted topic satisfied at once. It then asked the broker for offsets.

**Fix.** It first waits until the broker lists the new topic's id. No assertion changed, and no test forces the race.
