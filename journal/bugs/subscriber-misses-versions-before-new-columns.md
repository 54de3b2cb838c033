# A subscriber that is behind gets `42804` without the versions before the switch

**Found by** an independent tester (a model) of the core under faults.

**How it showed.** It was still reading its snapshot when the view was replaced by one with other columns, and never got the 20 rows between.

**Cause.** The view's changes could no longer be asked for once it had left the catalog, and its feed ended every subscriber at once.

**Fix.** The changes stay readable while the catalog remembers the switch. A subscriber fetches those that it lacks before it gets the error.

**Tests.** `SubscribeTest.oneThatIsBehindGetsEveryVersionBeforeOtherColumns`.

**Cost.** None: the changes were stored anyway.
