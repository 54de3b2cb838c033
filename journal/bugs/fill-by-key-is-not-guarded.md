# A fill that named its keys was not guarded

**Found by** an independent tester (a model) of the fixes of commits.

**How it showed.** A transaction copied a column `WHERE id IN (1, 2, 3)` and dropped it. Another session inserted row 3 meanwhile, and lost its value.

**Cause.** A write's columns counted as read only after a search, and named keys need none.

**Fix.** They count from the version of the keys' lookup. That covers `DELETE` and `ON CONFLICT DO UPDATE` too.

**Test.** `SerialDefinitionsTest.aColumnThatAWriteHasReadIsGuarded`.

**Cost.** The guard is on the whole table, so a write to any other key fails such a commit too.
