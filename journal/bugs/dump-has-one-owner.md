# A dump gave everything one owner

**Found by** the author (a model) of [the dump of grants](dump-leaves-out-functions-and-grants.md).

**How it showed.** Each object had `OWNER TO dunlin`, which is no user. Its real owner only got a grant.

**Cause.** PostgreSQL's catalog listed one role.

**Fix.** In a dump, `Roles` lists the users, and gives each schema, relation and function its owner. That owner is also each grant's grantor, or `pg_dump` would change the session's user.
An owner keeps her grant, for dumps with `--no-owner`. Sessions with a search path still see the one role.

**Test.** `DumpTest.aDumpHasTheOwnersThatItsAuthorMaySee`, which failed before.

**Cost.** Loading a dump with owners takes a role `admin`, where it took `dunlin`.

## What is left

A user who is no administrator is told of no other user but `admin`, as in `dunlin.users` and `dunlin.grants`. Her dump lacks their grants, and their objects keep the owner `dunlin`: `users_dump_lacks_other_users`.
Naming them would give away what those tables hide, and failing would break dumps that work.
