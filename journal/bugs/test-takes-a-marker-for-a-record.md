# A test of sources took a commit marker for a record

**Found by** CI, in which `SourceTest.aKeyThatMovesToANewPartitionKeepsItsOrder` once read the key's earlier value.

**Cause.** The test was wrong, going by its code and its 2.3 s. Its wait compared the sum of the partitions' offsets with the sum of their ends. A broker writes a transaction's marker after the commit has returned, so the ends could lack it. One partition then passed its marker, which made up the sum while the other's record was still held back.

**Fix.** `Rig.awaitRead` also waits for each partition's own end. The race was not reproduced.
