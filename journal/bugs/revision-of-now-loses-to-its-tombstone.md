# A source lost a row whose revision was `now()`, after its tombstone

Found by an independent tester (a model) of the clients and connectors.

**How it showed.** A create, a tombstone and a create of one key in one batch left no row, and no reject.

**Cause.** `now()` was worked out once for a batch, so the new row tied with the tombstone, which wins.

**Fix.** If the revision's default is computed, it is worked out again after each delete, at least a microsecond later.

**Test.** `SourceTest.aRowWhoseRevisionIsNowComesBackAfterItsTombstone`.

**Cost and what else was tried.** An evaluation for each delete, in such tables only.
