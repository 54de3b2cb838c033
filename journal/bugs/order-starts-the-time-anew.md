# An automatic rebuild could set the time of views back

**Found by** an independent tester (a model) of the fixes to views, by reading. A fixer (a model) showed it in a unit test, and not on real nodes.

**How it showed.** With no definition, the logged time fell by three days.

**Cause.** Anything that waited for the clock could [start the time anew](fast-clocks-blind-views.md). An order to backfill waits too, but only while there has been no time yet, as after a restore.
Most clocks then had to fall by over a day between the first logged time and that order's release. An ordinary rebuild never waits, so it could not do this.

**Fix.** Only a definition starts the time anew. An order that finds the time in the future is let go, as a later one would be.

**Test.** `ClockTicksTest`, which failed before.

**Cost.** None.
