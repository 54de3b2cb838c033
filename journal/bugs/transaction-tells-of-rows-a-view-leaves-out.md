# In a transaction, an error tells of a row that a materialized view leaves out

**Found by** a fixer (a model), in reading for [another leak](failed-condition-shows-a-hidden-key.md).

**How it showed.** A user could insert into a table, and read only a view of it with `HAVING count(*) > 1`. After an `INSERT` in a transaction, her `WHERE 1 / (amount - 90) = 0` failed on a group that the view leaves out, if the query also read another materialized view.

**Cause.** A view over a table that the transaction has changed is computed afresh, as a plain view is. But the query was not marked as one that hides rows, so her condition moved below the view's.

**Fix.** `OverlayPlanner` marks each query into which it puts a view.

**Test.** `UsersTest.aTransactionsOwnWritesLetNoExpressionFailOnARowThatAViewLeavesOut`, seen to fail. A first version, whose view was a join, passed without the fix: the join dropped the row in doubt.

**Cost.** In such a query, conditions that can fail are applied later.
