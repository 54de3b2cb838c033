# A node stopped on files that it could write but did not own

**Found by** an independent tester (a model) of what lies outside the nodes.

**How it showed.** After root had put a folder back, the node joined, and then exited with "Operation not permitted".

**Cause.** It marks a synced file by setting its time, which Linux lets only the owner do.

**Fix.** A failure to mark is ignored. The node sets permissions only on what it has just created.

**Test.** `FileDiskTest.aFileThatCannotBeMarkedAsSyncedStopsNothing`, seen to fail. Only root can give a file away, so it makes the mark fail by moving the file.

**Cost.** A start reads such files from the disk, and not from the page cache.
