# A query with many window frames filled the heap

**Found by** a model that wrote its known issue's script.

**How it showed.** A `SELECT` with 100 frames over a partition of 100,000 rows stopped its node.

**Cause.** Each frame keeps tallies of subtrees, and makes them when results are first asked for. A one-off query measured its state only while it added rows.

**Fix.** Each tally is charged to the query before it is made, so the query is refused. Asking the meter after each batch of results was rejected: a frame that ends at `UNBOUNDED FOLLOWING` makes every tally for the first row.

**Test.** `OneOffQueriesTest.theTalliesOfFramesCountBeforeARowIsGiven`, which was seen to fail. The script failed before the fix, and passed after it.

**Cost.** A query that was just within its memory may now be refused.
