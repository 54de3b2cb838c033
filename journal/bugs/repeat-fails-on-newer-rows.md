# The repeat of a saved write is refused for bad input

**Found by** an independent tester (a model) of the core.

**How it showed.** `UPDATE stock SET n = n - 1 WHERE price / n > 1` was saved under a name, and its repeat got `22012`, which says that nothing is saved. An `INSERT` from a query got `21000` or `23502` in the same way.

**Cause.** The repeat ran its query, and checked the new rows, before any shard could say that it was a repeat.

**Fix.** After such an error, the session asks for the name. If the same request has it, the shards give the first answer. Otherwise the error stands.

**Test.** `RequestsTest.aRepeatWhoseQueryNowFailsGetsItsFirstAnswer`.

**Cost.** One or two more syncs for a named write that fails so. Asking settles the write for good, so a named `INSERT` from a query whose rows were refused needs a new name, even once the rows are right.
