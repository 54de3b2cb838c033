# New views starve a widening

**Found by** an independent tester (a model), as a lead. A fixer (a model) reproduced it.

**How it showed.** Six sessions created 1,463 plain views over a table. Its widening had not ended after 30 s. Nothing is lost.

**Cause.** A widening counts only if its binder has seen every view over the table. Another always comes between the binding and the log.

**Fix.** **Open, and not tried.** After a few lost tries, the widening would have to reserve its table in the catalog, so that new views wait. That is a new rule of the log, and needs a release for dead sessions and a way out of deadlocks.

**Test.** `new_views_starve_a_widening`, which is expected to fail.

**Cost.** None.
