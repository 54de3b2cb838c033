# Definitions in transactions

## The problem

`BEGIN; GRANT ...; ROLLBACK` kept the grant, and so with a view's `DROP`, a replace, a new column and every `CREATE`. The `ROLLBACK` failed to say so, but a lost connection said nothing, and drivers drop that error.
Only `DROP TABLE`, `CREATE TABLE AS` and a shorter retention waited for the commit, each with code of its own. Refusing the rest in a block was no way out: psycopg, JDBC and migration tools open one by default.

## Options

Only the last was built.

| option | why not |
|---|---|
| Act at once, and undo at the rollback | Others see a grant meanwhile, a dropped view's subscribers are gone, a column cannot be dropped, and a node that fails undoes nothing |
| Every definition waits | A new materialized view could not be subscribed to in its block, and each commit with one would go in steps |
| Create views under hidden names, and rename them at the commit, as for tables | A view's text and inputs go by name, and another session's replace binds that text again |
| Build a replace at once, and hold its switch until the commit | Its commit would be atomic. But an open block would hold up every rebuild of those views, and later statements would read versions that the catalog does not have |
| **A new relation is made at once and hidden. All else waits in a draft of the catalog** | |

## The choice

- An *uncommitted* relation has its real name and number, and a holder in the catalog. Sessions hide those of other holders, so no acknowledged write can be lost with one. The code that drops abandoned staged tables rolls them back, also after a node's death.
  Another definition that meets one is told to bind again, which makes it wait as for PostgreSQL's lock. No node sees all waits, so a transaction that holds a relation itself gives up after a while, in case of a deadlock.
- `CatalogEdit` is the one place that applies a definition with no build. Every node uses it for the log, and a session for its draft, so an error comes at the statement and in the same words. It replaced three classes that each imitated one kind of definition.
- A view that exists only in a draft has a number from 2<sup>30</sup> on, and is read by its query. A number is never used twice, since a statement may have been bound by an older draft.
- A column that waits is filled in above the scan. Its step names the table's width, or another session's new column could take its place.

## The order of a commit in steps

Superseded: a commit is now [prepared, and then made whole](bugs/failed-commit-keeps-earlier-steps.md).

I first made the steps in the order of their statements, let a replace pass grants and revokes, and saved the rows last. An independent tester (a model) broke that within minutes:

| the transaction | what happened | now |
|---|---|---|
| copies a table's rows, drops it, and has a new column or a view that waits | The drop was made, the rows lost a race, and both copies were gone | The rows go with the first step that removes any, and all later steps on tables join it (`CommitOrder`). Only the new column comes early |
| revokes, and replaces the view | The user got the new query's rows | A revoke is also made before the first replace, and grants come after the builds |
| grants or drops by name, while another session makes that name anew | It reached the newer view or user | The session notes whom a step meant, and checks that as its commit begins |

That last check is the session's, so a namesake that is made within the commit's own few milliseconds still passes it. Tables that are dropped or altered go by number, and have no such gap.

Its next try found two more. A grant that a later drop kept from going last came before the `UPDATE` that hid a secret, in 8 of 60 orders. So a grant now needs the writes as a drop of a table does.
And a drop was moved ahead of a view over what it dropped, so a valid block was committed in part. It no longer passes one, and any new order is now tried on the draft before its first step.

## What is left

A definition under a `write_id` must be alone in its transaction. Its tries share a log of their own, which a named transaction's repeat does not read.

The draft is worked out again whenever the catalog changes, so a script that takes turns between `CREATE` and statements that wait is quadratic in its length.

**Tests.** `RollbackTest`, and `UncommittedRelationsTest` in the simulator. A throwaway script also sent 40 seeds of random definitions, writes and savepoints to Dunlin and to PostgreSQL 15, and no answer differed.
