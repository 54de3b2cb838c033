# After a full disk, some room came back only with the next idle checkpoint

**How it showed.** With another pace of epochs, `KeptChangesTest.theyOutlastAFullDiskUntilADropFreesTooLittleWithoutThem` found about 20 MB of a dropped table's files on one node, a minute after the `DROP`. The other two had freed theirs.

**Cause.** Merges start, and their inputs are deleted, only as checkpoints complete. An idle cluster kept those coming while some disk was at its reserve. The first merges end that,
and a replica that is a step behind then waits for the idle checkpoint, a minute later. We inferred this from the files and the code, and did not trace it.

**Fix.** Checkpoints go on for 10 s after the last barrier that told of a full disk.

**Test.** That one, which failed without the fix. Nothing else was tried.
