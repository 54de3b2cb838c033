# A `latest` read had a commit's new plain view, and the rows from before it

**Found by** an independent tester (a model) of the core.

**How it showed.** Each commit raised a value and replaced a view so that it still gave 100. Other sessions read 99. Likewise a commit that blanked a secret and granted its table let the new reader see the secret.

**Cause.** A node has a definition before it has finished that version. A plain view or a function is inlined, so nothing in the plan held the read back.

**Fix.** Such a read is no older than the newest plain view, function or grant that it rests on.

**Test.** `OvertakenStatementsTest.aLatestReadIsNoOlderThanItsPlainViewsAndGrants`.

**Cost.** A `latest` read just after a replace waits for that version.

**What an independent tester (a model) of this fix found.** A table that a transaction had made showed without that commit's rows, and so did one that a drop had uncovered. The read now also waits for the last change of its names: `aLatestReadIsNoOlderThanTheMeaningOfItsNames`.
