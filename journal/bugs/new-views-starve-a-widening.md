# New views starve a widening

**Found by** an independent tester (a model), as a lead. A fixer (a model) reproduced it.

**How it showed.** Six sessions created 1,463 plain views over a table. Its widening had not ended after 30 s. Nothing was lost. A replace of a materialized view starved in the same way.

**Cause.** A widening counts only if its binder has seen every view over the table. Another always came between the binding and the log.

**Fix.** Once it has lost a try, and two more [have met new views](waiting-widening-stops-new-views.md), it makes an empty hidden table that names its relation (`ViewPauses`). A session that sees one waits before it defines a view over that relation, at any depth, and then binds again.
No rule of the log knows of it, so no answer rests on it. Its node drops it when the statement ends, and another node does if that one fails.

The pause's owner may be waiting for a transaction, so those must not wait for it in turn. One that has an uncommitted view over the relation does not wait, and one with any other change waits about four seconds.

| option | why not |
|---|---|
| Reserve the table by a new rule of the log | It needs a new record, and a hidden table is already dropped for dead sessions |
| Pause at the first lost try | A mere wait for one backfill would hold up every author |
| Count only the views that the binder has seen | Tried. Views that are created and dropped in one transaction are never among those, and starved it still |

The first form also missed requests of several statements, which start their views ahead of their turn. And it sent the plan from before the wait, which showed [another bug](view-over-a-view-misses-a-widening.md).

**Test.** `MigrationsTest.newViewsDoNotStarveIt`. On node processes, in one run each beside nine authors, a widening took 2 to 7 s, and a waiting author went on 0.8 s after the widening's node was killed.

**Cost.** Those authors wait for the whole change, with its backfill and any transaction that it waits for, as they would for PostgreSQL's lock.
