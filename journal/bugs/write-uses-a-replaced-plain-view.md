# `CREATE TABLE AS` or a very large write uses a plain view that has been replaced

**Found by** an independent tester (a model) of the core, by reading. A fixer (a model) showed it in a test. It was not shown on separate processes.

**How it showed.** A plain view was replaced after the statement was bound, and before it read. The new table got the old query's rows, and a `DELETE` in pages took the rows that the old query chose. A node that is behind can bind with the old query even after the replace has returned.

**Cause.** No shard knows of a plain view, so the session must check its binding after the read. `SELECT` and ordinary writes did, and these two did not.

**Fix.** Both check it, and are bound again. A write checks it also when its first search turns out too large, since a delete with no room then reads its pages apart.

**Test.** `ReplacedPlainViewTest`, each case of which was seen to fail. The check before pages that are read apart has no test of its own.

**Cost.** Such a statement reads again if a table that it names was altered meanwhile.
