# An `ALTER` that raced a view over a quoted body was not refused

**Found by** a fixer (a model) who read the code.

**How it showed.** A transaction renamed a table that a function `AS '...'` reads. Another session created a materialized view that calls the function, and both succeeded. The view then read what its query no longer meant. A new column that hides a parameter did the same, in either order.

**Cause.** Only the binder checked, by the catalog that it saw.

**Fix.** The binder lists in the `ALTER` the bodies that it does not affect, and the catalog holds it up if a live or building view calls any other (`QuotedCalls`). A new view is refused if a table under such a body is wider than it saw. Either is then bound again, or its commit gets `40001`.

**Test.** `OvertakenStatementsTest.aChangeThatAQuotedBodyWouldNoticeIsRefusedOnceAViewCallsThat` and `soIsAViewThatSuchAColumnOvertakes`. All four cases failed before.

**Cost.** A new kind of alteration in format 8. Such an `ALTER` waits for a view that is building or uncommitted before it is refused.
