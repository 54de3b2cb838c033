# A replaced column loses its path

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** With `paths = 'a: x.y'`, a column of the same type took the place of `a`. Later records saved NULL in it.

**Cause.** A column of the same type may be unrelated, so it did not get the path. But only a field with the dropped column's name stalled the source, and not that one's path.

**Fix.** A source notes a column's paths at its drop. A column that has its name and not its path stalls the source at a record with that path's first field. The error offers the path, and says that the unit is gone too.

**Test.** `MigratedSourceTest.aColumnThatReplacesOneWithAPathStallsTheSourceAtThatPath`.

**Cost.** One more stored option. An unrelated column that is renamed to such a name also needs one `ALTER SOURCE`.
