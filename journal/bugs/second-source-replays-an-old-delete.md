# A second source replays old deletes over newer rows

**Found by** an independent tester (a model) of the fixes to sources.

**How it showed.** Six rows had moved from `live` to `archive`. A source of `archive` filled a table, and one of `live` was then created on it. All six vanished, and both showed as running.

**Cause.** By reading, `Whereabouts.searchEarlier` orders nothing once the other source has saved a later transaction. Rows are not compared for a table with two sources.

**Fix.** Open. None was tried. The new source could stall at an event that is older than what the other has saved, and advise a reload of both.

**Test.** `second_source_replays_an_old_delete`, which is expected to fail.

**Cost.** None yet.
