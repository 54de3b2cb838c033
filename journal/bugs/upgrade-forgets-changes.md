# After an upgrade, the next restart forgot all kept changes

Found by an independent tester (a model) of durability.

**How it showed.** `SUBSCRIBE t AFTER` a version that was under a minute old gave `72000`.

**Cause.** A shard of format 4 recorded its horizon in the first epoch that it replayed. If format 4 had saved that delta already, the new one was not written.

**Fix.** Such a shard repeats the horizon in every delta, until its next opening finds it.

**Test.** `HistoryHorizonTest`.

**Cost and what else was tried.** An empty run in each delta of that process.
