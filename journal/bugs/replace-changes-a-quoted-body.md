# A replace changed what a quoted body means

**Found by** an independent tester (a model) of the fixes to definitions.

**How it showed.** A view called `f(k) AS 'select x from v where id = k'`. A replace gave `v` a column `k`. The view kept its 10, and its own query gave NULL.

**Cause.** Only an `ALTER` was checked against the quoted bodies that views call.

**Fix.** A replace that adds a column gets the same check. A race with the creation of such a view needs nothing more: the later of the two is bound again, as for any view over a replaced one. [Two wrong errors](replaced-function-fails-a-rival.md) showed there, and no wrong answer.

**Test.** `replace_changes_a_quoted_body` among the fixed known issues.

**Cost.** Such a replace gets `0A000`.

## Columns that move

**Found by** an independent tester (a model) of the connectors and of that fix.

**How it showed.** A body took columns by position, with `*` in a union or with `FROM v q (a, b)`. A replace that reordered them, or a `DROP COLUMN`, was accepted. The view kept 10, and its query gave 5.

**Cause.** The check compared only sets of names, and passed over a drop.

**Fix.** It also asks whether a column has left its position. A list of names after a join notices any new column. A migration now lists the views that call such bodies, so one that is created meanwhile has it bound again.

**Test.** `OvertakenStatementsTest.soIsOneThatMovesTheColumnsWhichItTakesByPosition`, whose four cases failed before.

**Cost.** Such changes get `0A000` under any body with `*` or such a list, even if it would read the same.
