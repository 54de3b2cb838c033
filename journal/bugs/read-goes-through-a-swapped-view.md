# A read went through a materialized view that had lost its name

**Found by** an independent tester (a model) of the core, in two ways.

**How it showed.** Beside commits that wrote and swapped two views, 36 of 181 reads had the old view over the new rows. A node that was paused during a swap answered a later read from the old view.

**Cause.** After a read, a session checks that its names still mean the same. It left materialized views to the shards, which notice a replace or a drop, but not a rename.

**Fix.** It checks their origin and their columns' names too. It also checks the names that it had looked for in vain, since a new relation may hide the one that it read.

**Test.** `OvertakenStatementsTest.aReadSeesNoRowsOfACommitThroughTheViewThatItHasPutAside`.

**Cost.** One lookup in the catalog for each name of a read.
