# A user's view took the place of a catalog

Found by an independent tester (a model) of users and grants.

**How it showed.** After `CREATE VIEW pg_stat_activity`, the administrator got made-up rows.

**Cause.** `public` was searched first.

**Fix.** A bare name that `pg_catalog` has means that table. Inside a plain view, a name keeps the meaning that it had.

**Test.** `UsersTest.noViewPassesForACatalogAndNoActivityShowsAKey`.

**Cost and what else was tried.** None. The first fix covered only the four catalogs that ordinary queries can join, and the tester's script still showed `pg_type`. Refusing such names would have changed how old definitions replay.
