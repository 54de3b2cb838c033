# A cold start fills a joiner's disk

**Open.** **Found by** an independent tester (a model) of the last fixes.

**How it showed.** A fourth node had joined with too little disk, so its copies waited. All four were killed and started again. In 4 restarts of 7 the joiner filled its disk and exited with 70, often at each later start too. The others waited for it, and gave `57P03`.

**Cause.** Deltas up to the safe cut wait for room, and later ones do not. After all have restarted, only merged deltas show a safe cut until the engine names it, and that may be far too early, or 0. So the joiner took the history for new deltas.

**What was tried.** While a replica knows no safe cut past what merges show, count all but the last of its peers' deltas as history. That passed 36 restarts of 36, but the simulator's runs did not end in time for it to be kept.

**Test.** `cold_start_fills_a_joiner` showed it in 4 runs of 6.
