# A replace was judged without its own transaction's rows

**Found by** an independent tester (a model) of the core.

**How it showed.** A transaction set a divisor to 0 and replaced a view, which then gave `22012` to all readers. One that mended such a row was always refused.

**Cause.** The cluster counts a new view's errors after its backfill, and the commit's rows come later.

**Fix.** If the transaction has written an input, its session counts them through its own changes (`ReplacesOverWrites`), and tells the cluster not to. A view that is too large for a one-off query is still judged on the saved rows.

**Test.** `SerialDefinitionsTest.aReplaceIsJudgedOnTheRowsThatItsCommitLeaves`.

**Cost.** Such a commit computes once more each replaced view that can fail.
