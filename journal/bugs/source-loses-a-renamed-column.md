# A source lost a renamed column's values

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** `fee` was renamed in Dunlin and then in Debezium's database. A row that was inserted between the two had the default for good. After other migrations, a dropped column's field made records bad, and a renamed `__deleted` deleted rows.

**Cause.** Nothing remembered a column's former name, so its field passed for one that the table does not want.

**Fix.** A migration notes the name in each source of the table (`FormerNames`), and `RenamedFields` stalls at such a field in every format. A former name is no marker, and a dropped column's field is ignored.
For a rename in the database first, `EventDoubts` stops at an event that lacks a followed column and has a new field. The baseline also has each column's local place, so swapped names show.
Reading the old field into the renamed column was weighed and not built. Schemas, units and fillers are all found by name, and each could have gone wrong in silence.

**Test.** `MigratedSourceTest`, `UpstreamChecksTest.aColumnThatIsRenamedThereFirstLosesNoValueAndSwappedNamesShow`.

**Cost.** A new stored option, from level 8 on. Earlier renames are not known.
