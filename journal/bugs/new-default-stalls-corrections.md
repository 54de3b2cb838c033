# A new default stalled an unchanged producer's corrections

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** After `SET DEFAULT` of a column that records leave out, each correction of an older row would "wipe its stored value". After `DROP DEFAULT`, any unknown field made a record bad.

**Cause.** Only the present default counted as a value that nobody had sent.

**Fix.** A source remembers its table's former defaults, and a correction keeps such a value. To keep any stored value would leave a wrong one where a producer leaves NULLs out.
At first a source that was created later still stalled. The catalog and its backups now keep each table's former constant defaults, in `ColumnHistory`. Computed ones are left out: a new source would keep any stored value there, for good.

**Test.** `MigratedSourceTest.aCorrectionKeepsTheDefaultThatItsRowOnceGot` and `aNewSourceKnowsTheConstantDefaultsFromBeforeIt`.

**Cost.** One more stored option of a source, and up to 256 defaults for each table in the catalog.

## What is left

`new_source_stalls_at_an_old_default`: a later source still stalls if the old default was computed, or was changed before format 8, which kept no former defaults.
