# `client.table()` gave the old writer after `ADD COLUMN`

Found by an independent tester (a model) of the write path.

**How it showed.** That client could never give the new column a value.

**Cause.** Writers were kept by the table's number.

**Fix.** They are kept by its description. `TableWriters` keeps the order of calls between an old and a new one.

**Test.** `JavaClientTest.aWriterFromBeforeANewColumnLeavesItsValuesAlone`.

**Cost and what else was tried.** The first fix passed the turn and added the row in two steps, and a new tester (a model) got keys out of order by that. They now share one lock: see `anOldAndANewWriterKeepTheOrderOfEachThreadsCalls`. The same script shows that a row which breaks a `CHECK` fails the rows gathered with it, and that is still so: they share one future, and later writes of their keys may have gone ahead of a second try.
