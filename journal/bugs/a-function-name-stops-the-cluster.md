# A function's name stops the cluster

**Found by** an independent tester (a model) of users and grants.

**How it showed.** An analyst named a function `a table that is not created yet ` and 30 more letters. All nodes stopped, and again at every start.

**Cause.** Staged tables are told by a name that is longer than any in SQL. But the catalog adds `()` to a function's name, and a schema to others. `StagedName.of` read such a name as hex digits, and threw.

**Fix.** Only a table with 32 hex digits in that place is staged. Brackets and a schema's dot always fall among those.

**Test.** `StagedNameTest`.

**Cost.** None.
