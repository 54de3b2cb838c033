# After the upgrade from format 4, a sum of 350 read as NULL

Found by an independent tester (a model) of durability.

**How it showed.** With over twelve shapes of aggregate on two tables, a view gave NULL, its reads failed with `XX000`, or its nodes stopped.

**Cause.** With no recap, a start plans old views again. The newer planner put aggregates in other stages, so their stored partials had other columns than it expected.

**Fix.** No operator of an earlier release runs again, and each old view is built anew. See [levels and upgrades](../levels-and-upgrades.md).

**Test.** `UpgradesTest`, on folders that the released builds wrote. The fixture `format-4-then-5` has the damage: 89464723 fails with `XX000` when it reads the view `refunded`.

**Cost and what else was tried.** Every view is built once at the upgrade, and its subscribers start again. That time was not measured on large tables. Putting the planner back would misread folders that 89464723 has already upgraded.
