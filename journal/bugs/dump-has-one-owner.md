# A dump gives everything one owner

**Found by** the author (a model) of [the dump of grants](dump-leaves-out-functions-and-grants.md).

**How it shows.** Each object has `OWNER TO dunlin`, which is no user. Its real owner only gets a grant.

**Cause.** PostgreSQL's catalog names one owner for everything.

**What failed.** `563ed7a4` named the true owners. An independent tester (a model) found that dumps which had loaded then stopped at `REFRESH MATERIALIZED VIEW`, and that plain views gave `42501` even to a superuser.
PostgreSQL reads a view's inputs as its owner. She has no right to them there if she reads by `pg_read_all_data`, or has lost `SELECT` since. The fix was undone.

| option, argued and not built | why not |
|---|---|
| Grant each owner her views' inputs | It gives back a right that was revoked |
| Name the true owners of all but views | `dunlin` could then read their inputs only as a superuser |

**Test.** `dump_has_one_owner`, which is expected to fail. `DumpTest.aViewIsDumpedWithTheOwnerOfItsInputs` holds what the attempt broke.

## What is left

All of it. A user who is no administrator is also told of no other user, as in `dunlin.grants`, so her dump lacks their grants.
