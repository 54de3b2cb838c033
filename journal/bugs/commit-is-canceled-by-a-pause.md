# A pause gave a `COMMIT` the code of a cancel

**Found by** an independent tester (a model) of members.

**How it showed.** A node was voted out while its client's commit backfilled a view. The client got `57014`, which nobody retries.

**Cause.** Another node rolls such a transaction back, and the catalog called each build that a rollback ends canceled.

**Fix.** Such a build ends with `57P03`, also that of a view which the transaction has created at once.

**Test.** `StallCasesTest.aBuildThatIsRolledBackForItsAuthorIsNotCalledCanceled`.

**Cost.** None.
