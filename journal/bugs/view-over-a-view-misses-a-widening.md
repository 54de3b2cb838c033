# A new view over a plain view misses a widening

**Found by** a fixer (a model) who tested the [pause of new views](new-views-starve-a-widening.md).

**How it showed.** A plain view over another was bound before their table's column became a `BIGINT`, and logged after that. It was saved with the column as an `INTEGER`.

**Cause.** A new view is bound again if something that it reads has been migrated meanwhile. For a plain view, that check did not look through other plain views.

**Fix.** From level 8 on it does.

**Test.** A case of `MigrationCasesTest.theLoserOfARaceMustBeBoundAgain`, which failed without the fix.

**Cost.** None. A view that an earlier release has saved so must be created again.
