# `SUBSCRIBE ... WHERE` misses rows after a widening

**Found by** two independent testers (models): of the write path, and of other systems' bug reports.

**How it showed.** After `NUMERIC(8, 2)` became `(14, 2)`, the subscriber of `a > 0.00000001` never got a large value, and one of `a * a > 100` ended with `22003`.

**Cause.** The binder drops casts and checks that the column's precision makes needless, and the condition was bound once.

**Fix.** The condition for changes is bound for the widest types that the columns can take, all nullable. Nothing then has to notice a migration. The snapshot keeps the exact types, so that it can use an index.
Ending the subscription, as advised, would have broken the promise that it carries on.

**Test.** `SubscriberMigrationsTest`, five of whose eight filters failed.

**Cost.** Some conditions on narrow numbers now compute with `BigDecimal`. That was not timed.
