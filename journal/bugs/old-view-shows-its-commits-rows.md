# A view showed the rows of the commit that dropped or replaced it

**Found by** two independent testers (models), of admitted limits and of the design.

**How it showed.** A transaction moved rows to an archive, and had a total count the archive too. Its subscriber got 201, 1 and 201. Another dropped a view, widened a column and wrote 5000000000, which the old view's subscriber got as 705032704.

**Cause.** A commit's rows are in the epoch of its decision, and its definitions govern from the next.

**Fix.** That epoch is partial for the written tables and all views over them, as in a large write. Applying the rows an epoch later was rejected: prepared pieces would then have to outlast a checkpoint.
A sink had the same fault: after `DROP SINK; UPDATE ...` it delivered that update. It now looks itself up in the catalog after it takes changes (`aDroppedSinkDeliversNoRowOfItsCommit`).

**Tests.** `SerialDefinitionsTest.noSubscriberSeesACommitsRowsThroughTheQueryThatItReplaces` and `aDroppedViewEndsBeforeTheRowsOfItsCommit`, and `RandomDefinitionsTest`.

**Cost.** Such a commit is always prepared, which takes one more epoch if it builds no view. While it is, the views over its tables send old rows with each change.
