# Readers see part of a large write

**Found by** an independent tester (a model), with a ledger whose every write summed to zero.

**How it showed.** One `INSERT` of 300,000 rows pushed 19 totals other than 0. A commit of 4,000 wide rows could be counted in part too.

**Cause.** A [staged write](../staged-writes.md) moves its rows over many epochs, and clients were shown each.

**Fix.** Reads, subscribers and sinks [pass over those versions](../whole-versions.md), which also has the other designs.

**Test.** `WholeVersionsTest`, `LargeWritesTest.aLargeCommitShowsInOneVersionOfAllItsTables`, and the simulator's `--staging`.
