# An altered source read a later record by its old options

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** A path was set, and the producer then sent the new form. Its value was saved as the column's default.

**Cause.** The old reader ran until its host noticed the change, up to 100 ms later.

**Fix.** Before each wave, a reader compares its source with the catalog's, as it did its table.

**Test.** `MigratedSourceTest.aRecordThatFollowsAnAlterIsReadByTheNewOptions`.

**Cost.** None.
