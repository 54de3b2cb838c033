# A change of a column's type removed its source's path

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** After the manual's add, fill, drop and rename, every new row had NULL there, with no reject. A unit in `timestamps` went the same way.

**Cause.** A drop removed the column's entries from the source's options.

**Fix.** The entries stay under the old name, and readers pass over them until a column has it. If one has already taken a former name of the dropped column, they go to that. To refuse the drop would have broken the manual's way.

**Test.** `MigratedSourceTest.aColumnThatTakesADroppedOnesNameTakesItsPathAndUnit`.

**Cost.** None.

It caused two bugs: an unrelated column took the path too, if it was [renamed](source-misses-a-name-that-changed-hands.md) or [added](added-column-takes-a-dropped-path.md).
