# Views kept answers that had been corrected, and rows that were deleted

Found by a model that tried, on real nodes, each limit that the docs and the journal admitted.

**How it showed.** After an upgrade `~6 & 3` stayed -3 in a view. A view that cast `MSK`, read a group of a regular expression or used changed zone rules kept deleted rows and counted -1. A table with such a `CHECK` took no row.

**Cause.** A view keeps its bound plan, and takes a row back by computing it again with today's functions. Views of format 4 had no digest of their zone rules.

**Fix.** The upgrade binds each view's text again, and builds it with no old state. A text that is refused suspends its view. `OldChecks` gives a stored `CHECK` the old way of reading groups.

**Test.** `UpgradesTest`, on folders that the released builds wrote, with the views `bits` and `refused` and the table `checked`.

**Cost and what else was tried.** As for [misread aggregates](upgrade-misreads-aggregates.md). A `CHECK` keeps the plan of its binder, since the catalog has no text for it.
