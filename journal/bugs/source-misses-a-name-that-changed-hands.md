# A source misses some names that pass between columns

**Found by** an independent tester (a model) of the fixes to Kafka and Debezium sources.

**How it showed.** After a swap in which only one column had a path, equal records gave `(1, 2)` before and `(1, NULL)` after. After `DROP a` and `RENAME b TO a`, the column got the dropped one's values. A swap of names that differ in case or separators was missed too.

**Cause.** `RenamedFields` took any path of either column as an answer, compared names exactly, and looked for a former name only if the column had no value.

**Fix.** A column with no path stalls the source at any field with a name that it has lost to another, in any style. A column that has taken another's name stalls it at an unclaimed field with its own former name, even if it has a value. The advice spells paths as the record does.
A record with only `a`, after `DROP a` and `RENAME b TO a`, stalls it too, and the column gets neither the dropped one's path nor its unit. The exception is a change of type: `b` was added after `a`, with another type.

**Test.** `MigratedSourceTest.aColumnThatTookAnothersNameStallsUntilItHasItsOwnField` and `aDroppedColumnsValuesDoNotFillAnotherThatGetsItsName`.

**Cost.** A path for only the column that took the name no longer ends the stall.

That exception was [too wide](added-column-takes-a-dropped-field.md).
