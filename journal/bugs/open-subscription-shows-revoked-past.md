# A subscriber that sleeps through a revoke gets what the table held meanwhile

**Found by** an independent tester (a model) of the fixes.

**How it showed.** A cursor was open and did not fetch. `SELECT` was revoked, a secret was written and deleted, and `SELECT` was granted again. The next `FETCH` gave the secret.

**Cause.** The check before each part looked only at the present rights. A grant's date counted only when a subscription began.

**Fix.** The check remembers the date of the newest grant that it has seen, and needs one that is no later. All protocols and all cursors share it.

**Test.** `UsersTest.anOpenSubscriptionEndsAtARevokeThatItHasSleptThrough`.

**Cost.** If a user's own grant gives way to one to `PUBLIC` between two fetches, her cursor ends with `42501`, although she could read throughout.
