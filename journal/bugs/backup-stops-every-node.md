# A backup stops every node

**Found by** an independent tester (a model) of the operator's tools, in two ways.

**How it showed.** On heaps of 256 MB, `dunlin backup` ran a node out of memory, asked the next replica, and so stopped all three. It took 90,000 rows of 500 columns that were nearly all 0, or 120 MB of remembered `RETURNING` answers on one shard.

**Cause.** A read's arc was sized by the store's packed length. Constant columns pack to nothing, and an outcome holds only a pointer to its answer.

**Fix.** A read counts the bytes that it holds, and gives up past 16 MiB. The command then asks for each half of the arc. Better estimates were not tried, since each would miss another shape of data.

**What is left.** One step of a scan, and the answer of one write, are still held whole.

**Test.** `BackupCommandTest.manyColumnsAndLongAnswersAreReadInBoundedParts`, seen to fail in both cases. It restores the backup too.

**Cost.** Each read that is given up wastes up to 16 MiB of scanning. Ordinary tables stay under the limit.
