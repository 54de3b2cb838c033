# A replace changed what a quoted body means

**Found by** an independent tester (a model) of the fixes to definitions.

**How it showed.** A view called `f(k) AS 'select x from v where id = k'`. A replace gave `v` a column `k`. The view kept its 10, and its own query gave NULL.

**Cause.** Only an `ALTER` was checked against the quoted bodies that views call.

**Fix.** A replace that adds a column gets the same check. A race with the creation of such a view needs nothing more: the later of the two is bound again, as for any view over a replaced one. [Two wrong errors](replaced-function-fails-a-rival.md) showed there, and no wrong answer.

**Test.** `replace_changes_a_quoted_body` among the fixed known issues.

**Cost.** Such a replace gets `0A000`.
