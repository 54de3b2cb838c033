# A webhook's receiver kept a lost history

Found by an independent tester (a model) of the operator's tools.

**How it showed.** After a cluster went back to copies of its folders, the receiver kept rows that the table lacked, and the sink showed as running.

**Cause.** A webhook's position is saved in the cluster, so it went back with the folders.

**Fix.** A sink keeps a name for its history, which `accept-copy`, a salvage and a forced removal each change. Under another name it sends a snapshot, or stalls if it asked for none. `accept-copy` leaves a file, and the node logs that once it is ready.
A snapshot after every cold start would also cover volume snapshots. It was not built: a plain power cut would then stall every receiver that takes small changes but not the whole relation.

**Test.** `RestoredConnectorsTest.webhooksGetASnapshotOrStallAfterCopiesAreAcceptedButNotAfterARestart`. No test has a salvage or a forced removal.

**Cost.** A snapshot or a stall after each of those commands, even if nothing was lost.

**What is left.** Volume snapshots that are put back without `accept-copy` look like a power cut, and a receiver cannot be asked what it has. `webhook_keeps_a_lost_history` shows it.

**A later attempt.** A fixer (a model) added the version of the last cold start to the history's name. That test then passed. But with no rollback, each of two plain restarts also sent a snapshot in place of the changes, as sinks of alerts would stall.
That loses versions at every restart, to mend a rare rollback, so it was dropped. The folders are the same in both cases, so no rule within the cluster can do better. A fix needs receivers that answer with their version.
