# Rules as code

## The problem

A replay of `dbt-postgres`'s statements for 30 rules left an edited rule undeployed, and a second run dropped 21 views and a sink. A staging view or a function could not be edited while any rule read it. Flyway stopped at its lock.

## Replacing what rules have inlined

A plan has its plain views and functions in it, so each reader is bound again from its text. A migration already switches a table and rebuilt views in one version, by a prepared commit. A replace of a plain view is now a second user of that, and `ViewChanges` did not change.
The other way was to teach the build of a lone replace to carry a plain view along. That would have been a second way to switch two kinds of relation at once, so it was not built.

- The author must own all the readers. A replace is refused if it would put rows in error, so the author of a function could otherwise probe the values that others' views pass to it.
- A replace with the same text changes nothing. Tools send every definition at each run, and `pg_proc` lists no functions for them to compare with. A materialized view is still replaced, since that is how a suspended one is restarted.

## The adapter

It compares a model with the live text in `dunlin.queries`, and its columns with the live ones. A hash in the view's comment would have missed edits made by hand, and taken the place of dbt's descriptions.
Seeds and tables keep their relation, and swap their rows in one transaction. Every drop is without `CASCADE`.

Each model is a transaction of its own, so `alerts` is rebuilt once for each changed rule under it, and a change of columns through two layers takes two runs. One transaction for a whole run would mend both, but dbt gives each model its own connection.

## Advisory locks

| option | verdict |
|---|---|
| a table in each node's memory | wrong: two runs of Flyway may reach different nodes |
| a new protocol with leases | much code for a few calls a day |
| an uncommitted relation, named after the key | chosen |

The catalog already gives such a name to one session, hides it, leaves it out of backups, and frees it when its node goes. The price is a change of the catalog for each lock, so locks need the right to create views.

We had guessed that locks were all that Flyway lacked. It also sends `SET ROLE` with its own user, which is now accepted, and adds its table's primary key by `ALTER TABLE`. At first the guide had users create that table, since a key changes where rows are placed.

## A key that comes after its table

| option | verdict |
|---|---|
| accept the `ALTER` and enforce nothing | duplicates in silence |
| move any table's rows to their new places | a new protocol, under views and writers |
| **drop and make the table again, if this transaction has created it** | both steps existed, and nobody else can have seen it |

The rows are copied as by `CREATE TABLE AS`, since Flyway inserts its baseline before the key. What the copy would lose is refused: a grant, an index, a reader, another change, or a counter that has given numbers.
