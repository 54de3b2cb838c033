# A replace of a function and a rival definition got wrong errors

**Found by** a fixer (a model) who raced `CREATE OR REPLACE FUNCTION` against the creation of a view that calls it, on three real nodes.

**How it showed.** In 106 races, of which half replaced a view under the function instead, every new view equalled its query. But one creation got `42P01`, and two replaces in a transaction got `54001`.

**Cause.** A replaced function or plain view gets a new id, so a view that was bound with the old one looked like one over a dropped table. Only reads and writes were bound again for that.

A waiting definition that is bound again is compared with its first binding, by that one's catalog. A function that names no relation had never fetched a catalog.
Fetching it then worked out the transaction's draft, which bound the function again, without end. Any `GRANT` by another session did that too.

**Fix.** A creation or a replace is bound again if a relation that it named has gone. The comparison fetches no draft.
The first fix missed the views that a text of several statements starts early, which a rerun of the races showed.

**Test.** `OvertakenStatementsTest.aViewOverAQuotedBodyEqualsItsQueryWhicheverOvertakesAReplace` and `aWaitingReplaceThatNamesNoTableIsBoundAgain`. Both failed before.

**Cost.** None.
