# Answering tools' catalog queries

psql, drivers, ORMs and dashboards find tables by querying `pg_catalog`. Their queries use arrays, `regclass`, `unnest` and
freely correlated subqueries, which standing queries have no need of.

## Options

**Know each query by its text.** Built first, and last present in a64591b. It matched how a text starts, and read conditions
out of it by pattern. It served `\d`, `\dt` and a few `DatabaseMetaData` calls, of one release of each tool.

**Real tables through the ordinary binder.** Argued only. It would serve the simple lists. But psql's column query,
SQLAlchemy's key query and JDBC's `getPrimaryKeys` each need arrays, functions that give sets, or a correlation that is no
equality. So either those enter the plan and the operators, where they must carry revisions, or the matcher stays beside it.

**Real tables through a small interpreter.** Built, and chosen. It walks the same parse tree with nested loops, and a hash
look-up for equalities of numbers. Scalar functions are those of `expr`, so only joins, grouping and arrays are written twice.
It is tried only if the ordinary binder refuses a query that names the catalog.

| | by text | interpreter |
|---|---|---|
| psql commands that fail, of 50 that work on PostgreSQL 15 | 22 | 1 (`\dd`, which reads `tableoid`) |
| queries of `catalog-queries.sql` that fail, of 17 | 17 | 0 |
| lines, with the tables' contents | about 800 | about 3,300 |

The 17 queries were written for the interpreter, so that row shows only that the matcher cannot go beyond its list. The
psql commands are the fair test. The price is four times the code.

## What keeps it small

An unknown function or type fails only when a row needs its value. Half of what tools ask is about triggers, policies and
publications. Those tables are empty, so their functions need not exist.

## A wrong guess

We expected SQLAlchemy to need only the catalog. It could not even connect: psycopg looks a type up inside a savepoint. So
savepoints exist. They undo errors and settings, and refuse to undo a write, as `ROLLBACK` does.

## The real tools

None of dbt, Grafana, Metabase and DBeaver has run against Dunlin, since none could be installed.

| tool | where it was looked for |
|---|---|
| dbt-postgres | Not in Debian 12, nor in the part of conda-forge that was at hand. `pip install dbt-postgres` could not fetch it |
| Grafana, Metabase, DBeaver | Not in Debian 12, nor in that part of conda-forge |

Only statements like theirs have run: `SchemasTest` sends `dbt.sql` and `browsers.sql`, which were [written from the tools' source](schemas.md#left-to-do). A real tool may well send others, as `pg_dump` did.
