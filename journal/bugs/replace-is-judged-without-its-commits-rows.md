# A replace was judged without its own transaction's rows

**Found by** an independent tester (a model) of the core.

**How it showed.** A transaction set a divisor to 0 and replaced a view, which then gave `22012` to all readers. One that mended such a row was always refused.

**Cause.** The cluster counts a new view's errors after its backfill, and the commit's rows come later.

**Fix.** If the transaction has written an input, its session counts them through its own changes (`ReplacesOverWrites`), and tells the cluster not to.
A view that is too large for a one-off query is counted in up to 256 slices, by the hash of a column of its key. With a million groups on heaps of 256 MB, the bad replace went through before, and is now refused.

**Test.** `SerialDefinitionsTest.aReplaceIsJudgedOnTheRowsThatItsCommitLeaves`, and `OvertakenStatementsTest.aReplaceThatIsTooLargeForOneQueryIsJudgedWithItsOwnRows`.

**Cost.** Such a commit computes once more each replaced view that can fail. Each slice scans its tables anew.

## Views that are too large even in slices

Slices do not help if no column of the view reaches below its large step, as in a total over many groups. Such a view was still judged on the saved rows, and so were all later views of its commit.

**Fix.** That commit now gets `54000`, and saves nothing. Spared are a view that reads none of the written tables, one whose plan stays the same, and one that only a migration binds again.
The first fix decided the last for the whole commit, so an unrelated replace got a widening refused. An independent tester (a model) found that.

**Test.** `OvertakenStatementsTest.oneThatIsTooLargeEvenInSlicesIsRefusedAndSavesNothing`, which failed before.

## What is left

A harmless replace of such a view is refused too, though `5074c773` took it: the known issue `large_replace_beside_rows_is_refused`. Judging it from its backfilled state would need operators that can try rows and undo them.
