# `COPY (SUBSCRIBE v)` started over on another relation after a drop

**Found by** an independent tester (a model) of the fixes to commits.

**How it showed.** After a drop and a create in one text, the new view's snapshot followed in the same output, with no error.

**Cause.** [The fix for swaps](statement-finds-no-table-during-a-swap.md) bound every `COPY` again after a drop. I had thought only of one that sends its rows after its read has ended. No release had this bug.

**Fix.** Only the `COPY` of a query is bound again.

**Test.** `OvertakenStatementsTest.aCopiedSubscriptionEndsThoughAnotherTableTakesItsName`.

**Cost.** None.
