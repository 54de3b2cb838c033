# An upgrade forgot that records had filled an added column

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** Under 5074c773, records filled the added column `b`. After the upgrade came `DROP a; RENAME b TO a`, and a record with only the old `a` filled that column.

**Cause.** [The note of such columns](added-column-takes-a-dropped-field.md) was begun at `CREATE SOURCE`, but not for an older source.

**Fix.** The upgrade to level 8 notes all added columns of each source's table. So does the restore of an older backup.

**Test.** `fixed/test_upgrade_forgets_a_fed_column.py`. The restore has no test of this.

**Cost.** A change of type that is begun before the upgrade and finished after it stalls the source, until its error is followed.
