# Rows that expired at a replace reached subscribers as `delete`

Found by an independent tester (a model) of SQL's answers.

**How it showed.** When a switch fell in an epoch that is set aside for expiry, the view's subscribers got `delete` for rows that nobody had deleted.

**Cause.** One version had two causes, and a switch calls every removal a delete.

**Fix.** No row expires in an epoch whose catalog is new.

**Test.** `RetentionTest.rowsThatExpireWhileTheirViewIsReplacedAreNotShownAsDeleted`.

**Cost and what else was tried.** Such rows leave four epochs later. Putting off the switch was dropped, since nothing would call for it in the next epoch.
