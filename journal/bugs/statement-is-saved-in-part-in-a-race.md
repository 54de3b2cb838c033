# A statement of several rows is saved in part in a race

**Found by** independent testers (models) of the core, and of the fixes to commits.

**How it showed.** An `UPDATE` with a subquery gave `40003` beside five single-row updates a second, and left rows out. So did an `INSERT` under a forgotten sequence, and one with a row past its retention while the cluster had no agreed time.

**Cause.** Each shard judged its own piece again as it saved it, or the write had no trial at all.

**Fix.** A SQL statement of several rows is [committed whole](../atomic-commits.md), up to the size of a commit. Rows over HTTP get a trial if they have an undated name, or while the time is unknown.

**Test.** `CommitTest.statementsThatRaceForTheLastOfABalanceAreWholeOrRefused`.

**Cost.** Such a statement takes two syncs and a barrier, where it took one sync. Those that share a key take an epoch each. See [the design](../atomic-commits.md#costs).
