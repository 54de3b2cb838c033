# `has_table_privilege` and its like always say true

**Found by** an independent tester (a model) of users and grants.

**How it showed.** They said that a user with no grant may read and delete a table, and is in `pg_read_all_data`.

**Cause.** They were constants, on the ground that a user is told only of relations that she has some right to.

**Fix.** `PgPrivileges` asks `Permissions`. For objects that have no grants here, such as sequences, an administrator gets true and others get `0A000`. The catalog lists just one role, which these functions take for the caller.

**Test.** `RightsOnTheWayTest.thePrivilegeFunctionsTellWhatIsGranted`.

**Cost.** None known.
