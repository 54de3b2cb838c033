# A large update brings back a row that has expired

**Found by** an independent tester (a model), who read the code.

**How it showed.** A row fell due between the staging of an `UPDATE` and its move. Subscribers got `expire`, then `insert`, and then `expire` again. With a new event time, it was back for good.

**Cause.** The sweep took no notice of stages, and the move puts a staged row whatever the table has.

**Fix.** From level 7 on, the sweep leaves a row whose key a stage lists, as any other writer must. It takes the row in a later turn, if that is still due.

**Also considered.** To let expiry overtake the stage would fail every large update of a table whose rows keep expiring. To skip the missing row in the move would make the statement's count wrong, and lose a new event time that was acknowledged.

**Test.** `WholeVersionsTest.aRowThatFallsDueWhileItsUpdateIsStagedExpiresOnceAndStaysGone`.
