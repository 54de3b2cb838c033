# After the upgrade from format 4, tables held each other's rows

Found by an independent tester (a model) of the first fixes to the upgrade.

**How it showed.** With fifteen shapes of aggregate and a view that was built in steps, `credits` was empty and `debits` had its rows. With other views, every node stopped while it converted its checkpoints.

**Cause.** Today's planner gave the old views other stages, and so their operators other numbers. Logged moves missed their scan, the build never ended in the replay, a view over it was rejected, and every later table got a lower id. The conversion gave stores the layouts of the wrong operators.

**Fix.** On a cluster that comes straight from format 4, `Format4Stages` has the planner place those views as that format did. Operators' stores are not converted.

**Test.** `UpgradesTest`, with the fixture `format-4-in-steps`. Its first two forms passed without the fix, since an earlier view had made the family that its aggregates took.

**Cost and what else was tried.** The first fix took the old operators' state to be the only thing at stake, and only halted them. A cluster that 89464723 has already opened keeps that release's numbering, since its later records rest on it. If that upgrade swapped its tables, [the start refuses it](start-serves-mixed-tables.md).
