# An added column with a field of its own took a dropped one's values

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** After `DROP a; RENAME b TO a`, a record with `a` and no `b` filled that column, if `b` had been added later with another type.

**Cause.** The statements and the record are those of the manual's change of type, which must go on with no stall.

**Fix.** The earlier records tell the two apart: in a change of type, none fills `b`. A reader logs that an added column has a field (`FedColumns`) before it saves the first such record. So does `CREATE SOURCE`, for the columns that were added before it.
Such a column stalls the source at the dropped one's field, as one of the first columns does. Readers of Debezium log nothing, since all later events have the column.
To count only a change within one transaction as a change of type was weighed. It would stall those who follow the manual of 5074c773.

**Test.** `MigratedSourceTest.anAddedColumnThatMayHaveHadAFieldIsNoChangeOfType`.

**Cost.** One more stored option. A source's readers are replaced once more for each added column, when the first record fills it.
