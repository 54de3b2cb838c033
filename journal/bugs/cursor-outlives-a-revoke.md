# A cursor over a replaced view outlives a revoke

**Found by** an independent tester (a model) of users and grants.

**How it showed.** `BEGIN; CREATE OR REPLACE VIEW mine ...; DECLARE ... FROM mine`. After a revoke on the view's table, `FETCH` still gave rows. Reading the code showed the same for a view that is replaced after the `DECLARE`, by one that reads nothing.

**Cause.** A cursor's guard left a draft out, and judged a saved view by its newest text.

**Fix.** `GuardedRelations` gives the guard all that the user reads by her own rights through plain views and functions, as the statement was bound.

**Test.** `RightsOnTheWayTest.aRevokeEndsACursorOverAReplacedView`.

**Cost.** Such a cursor also ends if an input of the old text is dropped.
