# `RESTART WITH` skipped the numbers of a restart that was rolled back

**Found by** four independent testers (models): of commits, of reports, of clients' records, and a reviewer of the code.

**How it showed.** `RESTART WITH 100` began at 600 after a rolled-back transaction had restarted the column and taken 500 numbers.

**Cause.** Each restart had a counter, named by the count of restarts. A rollback freed that name, and not its counter.

**Fix.** The counter is named by 62 random bits, which a statement keeps when it is bound again. That mends a sibling too: a waiting restart that was bound again after another session's got a new counter, and handed out its numbers twice.

**Test.** `IdentityTest.statementsNumberRowsAsInPostgres` and `aRestartKeepsItsCountWhenItIsBoundAgain`.

**Cost.** None. Stored counters keep their names.
