# A webhook never got an added column's values

Found by an independent tester (a model) of what Dunlin assumes of other systems.

**How it showed.** After `ADD COLUMN` or `RENAME`, the next request had the old columns, and no snapshot followed.

**Cause.** The writer looked at the columns only after a delivery, and saved none with its position.

**Fix.** The sink logs a new layout as its option `layout`, with the version from which a snapshot is owed, before it sends anything under it. To log it afterwards would miss a rename that is undone around a failure. A sink with `snapshot = 'false'` first sends each change up to that snapshot.

**Test.** `SinkMigrationsTest`.

**Cost.** One catalog change for each change of columns. A webhook whose table's columns changed under an earlier release gets one snapshot after the upgrade.
