# A `COMMIT` behind an open transaction ignored `statement_timeout`

**Found by** an independent tester (a model) of access rights.

**How it showed.** `DROP VIEW` and `COMMIT` still waited after 40 s with a time-out of 3 s, while another session had an uncommitted view over it.

**Cause.** Each try of the commit started the clock again.

**Fix.** It starts once.

**Test.** `OvertakenStatementsTest.aCommitThatIsHeldUpKeepsToItsTimeOut`.

**Cost.** None.
