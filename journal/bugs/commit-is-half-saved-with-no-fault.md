# A commit is half saved, with no fault

**Found by** an independent tester (a model) of the write path, and another who tried the known issues.

**How it showed.** Sessions debited a row of their own, and credited a shared row of a second table. Over a third of the commits got `40003`, with the debit saved and the credit not.

**Cause.** A table's keys were claimed only once the table before it was saved.

**Fix.** All tables are prepared in one epoch, and [its barrier decides](../atomic-commits.md).

**Test.** `CommitTest.transfersThatRaceInTheirSecondTableAreWholeOrRefused`, and `SimulationTest.commitsAcrossTablesAreWholeAndCountOnce`.

**Cost.** New kinds of log record and message. See [the design](../atomic-commits.md).
