# A change of a column's type removed its source's path

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** After the manual's add, fill, drop and rename, every new row had NULL there, with no reject. A unit in `timestamps` went the same way.

**Cause.** A drop removed the column's entries from the source's options.

**Fix.** The entries stay under the old name, and readers pass over them until a column has it. If one has already taken a former name of the dropped column, they go to that. To refuse the drop would have broken the manual's way.

**Test.** `MigratedSourceTest.aColumnThatTakesADroppedOnesNameTakesItsPathAndUnit`.

**Cost.** None.

## What is left

An independent tester (a model) found that an unrelated column takes the path too. A renamed one [no longer does](source-misses-a-name-that-changed-hands.md). One that is added still does, even if a record has both fields: `new_column_takes_a_dropped_columns_path`.
A stall there needs a note of which paths were handed on, or no `ALTER SOURCE` could keep such a path. That was not built.
