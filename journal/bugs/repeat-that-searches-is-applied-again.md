# A repeat that had become a search was applied again

**Found by** an independent tester (a model) of named writes and their repeats.

**How it showed.** After a key's name went to another column, or a function in a `WHERE` was replaced, the repeat of a saved `DELETE` removed further rows.

**Cause.** The first try listed its keys, and reached only their shards. The repeat was planned as a search, ignored what the name had logged, and was new to all other shards.

**Fix.** Such a repeat sends no rows, and recalls the first outcome by the logged keys.

**Test.** `FailedRepeatsTest.oneThatListedItsKeysAndNowSearchesChangesNothing`.

**Cost.** It gets `40003` if the keys were not logged, the first try was never saved, or the search is taken in pages.
