# A restart after a failed sync trusts the page cache

**Found by** an independent tester (a model), from reading `FileDisk`.

**How it showed.** Not on a node, but in the same calls. On ext4 over a loop device that had no room, under Linux 7.3, `fdatasync` of 1 MiB failed. A new descriptor's `fsync` then succeeded, and it read all 1,048,576 bytes back.
After `POSIX_FADV_DONTNEED` the same read failed with `EIO`. So a restarted replica would have vouched for records that only its memory had.

**Cause.** Linux marks pages clean when their write fails, and reports the error once. A start synced each file, and took that for proof.

**Fix.** A start drops each file from the page cache after it has synced it. What the disk lacks is then a torn tail, damage or a failed read, all of which were handled.

**Test.** `FileDiskTest.aStartReadsNothingFromThePageCache`, which fails without the fix. It asks the kernel whether the page is cached, since a failing device needs root.

**What else was weighed.** A mark that the last sync failed would have to be written to the failing disk, and a process can be killed before it hears of the failure.
Writing the last bytes again needs to know which they are.

**Cost.** A restarted node reads its checkpoints from the disk, where it had them cached. We wrongly thought that a start reads them all anyway, and did not measure it. It reads only headers, and [returns then held up writes](../cost-of-the-wrong-answer-fixes.md#kills-in-the-sixth-hour-a-possible-regression).

**The second fix.** A mark of success works where one of failure cannot. A file that is closed after a good sync gets fixed nanoseconds in its time of change, which any later write resets. A start drops only the files without that mark.
A file system with coarser times loses the mark, and all files are dropped as before. The test is `aStartKeepsASyncedFileCachedUnlessItWasWrittenAgain`.
