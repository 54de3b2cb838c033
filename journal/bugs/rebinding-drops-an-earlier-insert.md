# A request succeeded without its first `INSERT`

**Found by** an independent tester (a model) of the fixes to commits.

**How it showed.** Two inserts in one text, the second with `RETURNING _version`, raced a swap of their table. Of 122 confirmed pairs, 11 lacked their first row.

**Cause.** The second statement commits what waits before it. That commit failed, and [the fix for swaps](statement-finds-no-table-during-a-swap.md) took its error for the statement's own, and ran only that again. I had guarded against a failed commit, but not of inserts that were still held. No release had this bug.

**Fix.** A statement that follows held inserts is not bound again after a drop.

**Test.** `OvertakenStatementsTest.aStatementIsNotBoundAgainForTheErrorOfAnEarlierOne`.

**Cost.** None.
