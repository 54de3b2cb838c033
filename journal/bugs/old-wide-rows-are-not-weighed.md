# A put that replaces an earlier release's wide rows is not weighed

**Found by** the author (a model) of the fix for [writes of wide rows](write-of-wide-rows-stops-every-node.md), by reading.

**How it showed.** Formats 4 and 5 stored no widths, and a few wide rows among many do not show in the mean. A piece from the Java client, HTTP or Kafka that replaced many of them was logged untried, and had to fit in the heap at every replay.

**Cause.** An owner took the mean of its files for the widest of those rows.

**Fix.** A table from before the upgrade takes no untried piece until its shard has seen all its rows. Each piece that is weighed meanwhile looks at about 4,096 more.
The result is not stored, since a shard's stores must follow from its log alone. The lengths of blocks were the other option, but they say nothing of rows under 20 kB, and the whole index would have to be read at each start.

**Test.** `WeighingTest.aFewWideRowsOfAnEarlierReleaseAreFoundWhilePiecesAreWeighed`, which was seen to fail with no measuring. The gate itself had no test. It now has `aTableOfAnEarlierReleaseTakesNoUntriedPieceBeforeItIsMeasured`, which was seen to fail without it.

**Cost.** After each start of a shard, the first puts into such a table take a round trip more, and scan it once. Not measured.

**What is left.** A write that is in a log already must be applied whole. If an earlier release logged it, or the heap has shrunk, it may need a larger heap.
