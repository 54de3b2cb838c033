# `CREATE TABLE AS` succeeds with an empty table

**Found by** an independent tester (a model) of the write path.

**How it showed.** It raced a `DROP TABLE` of the same name, and lost its rows in 79 of 90 races.

**Cause.** If the name was taken, the session sent a bare `CREATE TABLE` in order to get its error. After the drop, that succeeded.

**Fix.** The session gives the error or notice itself, from a confirmed catalog.

**Tests.** `TransactionalDefinitionsTest.aTableThatIsMadeFromAQueryHasItsRowsEvenIfItsNameWasJustDropped`.

**Cost.** One more round trip for each such statement.
