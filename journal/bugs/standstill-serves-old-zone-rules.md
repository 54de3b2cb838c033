# A cluster that stood still served views of old time zone rules

Found by a model, by reading the code.

**How it showed.** In the simulator: with one node of three down, a view that was built under other rules for its zone answered reads, and so did a view over it.

**Cause.** Such a view is suspended by a logged order, and clients wait for that. A cluster that stands still logs nothing, and its reads took another path.

**Fix.** Each read at a standstill compares the digests of the views that it reads, at any depth, and fails with `55000` as a suspension would.

**Test.** `BuildCasesTest.aClusterThatStandsStillServesNoViewOfOtherZoneRules`.

**Cost and what else was tried.** Such a read walks those views' plans, which was not measured. Serving nothing at a standstill while any view is outdated would have stopped reads of tables too.
