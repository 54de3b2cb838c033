# A dropped column's path empties a later column of that name

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** With `paths = 'shop: merchant.id'`, `DROP shop` and later `ADD shop`, the record `{"shop": 7}` was saved with NULL. The source ran. 5074c773 did not have this.

**Cause.** A dropped column's path waits for the next column of its name, so that a change of type keeps it. A column with a path ignores the field of its own name.

**Fix.** `RenamedFields` stalls if such a column's paths give no value, and the record has a field of its name. Letting the path lapse was weighed, but then `DROP` and `ADD` would empty the column for those who do mean the path.

**Test.** `MigratedSourceTest.aDroppedColumnsPathDoesNotHideTheFieldOfItsHeir`.

**Cost.** Such a source needs one `ALTER SOURCE`. Each JSON object's names are kept in a list while it is read, which was not measured.
