# A replace was judged without its own transaction's rows

**Found by** an independent tester (a model) of the core.

**How it showed.** A transaction set a divisor to 0 and replaced a view, which then gave `22012` to all readers. One that mended such a row was always refused.

**Cause.** The cluster counts a new view's errors after its backfill, and the commit's rows come later.

**Fix.** If the transaction has written an input, its session counts them through its own changes (`ReplacesOverWrites`), and tells the cluster not to.
A view that is too large for a one-off query is counted in up to 256 slices, by the hash of a column of its key. With a million groups on heaps of 256 MB, the bad replace went through before, and is now refused.

**Test.** `SerialDefinitionsTest.aReplaceIsJudgedOnTheRowsThatItsCommitLeaves`, and `OvertakenStatementsTest.aReplaceThatIsTooLargeForOneQueryIsJudgedWithItsOwnRows`.

**Cost.** Such a commit computes once more each replaced view that can fail. Each slice scans its tables anew.

## What is left

Slices do not help if no column of the view reaches below its large step, as in a total over many groups. Such a view is judged on the saved rows: the known issue `large_replace_misses_its_rows`.
Refusing it would break migrations that work today. Judging it from its backfilled state would need operators that can try rows and undo them.
