# A replaced column loses its path

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** With `paths = 'a: x.y'`, a column of the same type took the place of `a`. Later records saved NULL in it.

**Cause.** By reading, `Renaming.isDisplaced` withholds the path, and leaves the stall to `RenamedFields.check`. That looks only at a record's top fields.

**Fix.** Open. None was tried.

**Test.** `replaced_column_loses_its_path`, which is expected to fail.

**Cost.** None yet.
