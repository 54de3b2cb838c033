# Just after `ADD COLUMN`, writes skip their trial

**Found by** an independent tester (a model) of the write path.

**How it showed.** An `INSERT` with one taken key saved its other rows, and gave `40003`.

**Cause.** A trial went by the catalog of the shard's last write. If that lacked the column or the table, it passed unseen.

**Fix.** A trial waits until its shard is in the epoch that was open when it came, and goes by the catalog of that.

**Test.** `WeighingTest.aTrialGoesByTheCatalogOfItsEpoch`.

**Cost.** A trial that comes between a close and its barrier waits for the barrier.
