# A tombstone that was compacted away in a new partition went unnoticed

Found by an independent tester (a model) of the connectors.

**How it showed.** The cluster was down for longer than `delete.retention.ms`. A key's tombstone went to a partition that had no record yet, and was removed. The row stayed, and the source ran on.

**Cause.** The time until which a partition's tombstones are safe was saved with its last record, and this one had none.

**Fix.** It is saved with the position. A reader that finds new partitions first saves its own time for them.

**Test.** `SourceTest.soDoesAGapAtTheStartOfANewPartition`.

**Cost and what else was tried.** One write when a topic grows. The path in which the partition is added during the outage has no test of its own.
