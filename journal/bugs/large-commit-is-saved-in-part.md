# A large commit or statement is saved in part

**Found by** independent testers (models) of the write path. One of the core then showed that such a commit could save its `UPDATE`s and lose the new table that held the old values.

**How it showed.** A commit of 200,000 rows kept its first parts after its node was killed. A racing write could stop one too.

**Cause.** What did not fit in an epoch was saved in parts, each decided alone. Definitions went with one of those parts.

**Fix.** [Staged writes](../staged-writes.md). One decision covers all rows and definitions.

**Tests.** `LargeWritesTest.aLargeCommitThatStopsAtAnyStepIsSavedWholeOrNotAtAll` and `largeStatementsThatRaceAreEachSavedWhole`, and `SimulationTest.stagedWritesAreWholeAndCountOnce`.

**Cost.** See the design. **Open.** A lone `DELETE` on a disk with no room to stage its keys.
