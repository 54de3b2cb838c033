# An owner needs no right on the schema

**Found by** an independent tester (a model) of users and grants.

**How it showed.** After `REVOKE ALL ON SCHEMA`, an analyst still renamed, moved, commented on and dropped her views there.

**Cause.** The check of ownership ignored the schema, and only a move asked for `CREATE`.

**Fix.** From level 8, a view that a statement names needs `USAGE`, and each new name needs `CREATE`. A cascade needs neither.

**Test.** `RightsOnTheWayTest.anOwnerNeedsHerRightsOnTheSchema`.

**Cost.** A rename now needs `CREATE`, in `public` too.
