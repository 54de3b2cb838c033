# Schemas, and the tools that need them

**Problem.** dbt could not build one model, and teams had one shared name space. Only the chosen options were built.

## Names

| option | |
|---|---|
| A pair of schema and name | Grants, connectors, views' inputs, stored definitions, URLs, metrics and the Java client all go by one text |
| A separator that no name can have | Every message and label would have to translate it |
| **`risk.payments`, and the bare name in `public`** | Nothing else changes, and old catalogs are valid. A name in `public` may have a dot, so it is refused where it would be ambiguous |

A dropped schema's name is remembered. Otherwise a `CREATE TABLE risk.t` that loses a race with the drop would make a table `"risk.t"` in `public`.

A view's text is bound again in other sessions. Each input already kept its written name, so it now also says whether the search path found it.
A node's catalog can be a moment old, and then lack a table that hides another. So a statement that finds a name past the first schema of its path has the catalog confirmed.

## `pg_dump`

It asks for `REPEATABLE READ`, and shards keep only seconds of old versions. To accept that level and ignore it would give a dump whose tables do not fit together.
So such a transaction keeps one catalog, and may read rows once. Watching the locked tables and failing only on a change was the other way, but a subscription to a busy table costs the main job.

What the real tool needed, none of which was foreseen: the true OID of `pg_namespace`, `typname[0]`, dropped columns in `pg_attribute`, `indkey` with spaces, and readable sequences.

## Left to do

- Temporary tables, which dbt's incremental models and snapshots need.
- dbt, Grafana, Metabase and DBeaver [could not be installed](catalog-queries.md#the-real-tools). Their kinds of statement were written from their source, and compared with PostgreSQL.
- `information_schema.columns` has materialized views, for Grafana's sake. Metabase's query adds them itself, and so gets their columns twice.
- A dump does not load into Dunlin, since it adds keys and sequences by `ALTER`.
- `ALTER SCHEMA`, default privileges, and a subscription that keeps the database's schemas.

Of the other work to fit a company's stack, [Protobuf and Debezium over Avro](avro-and-registries.md#left-to-do) are not built.
Nor are four changes to the console: hot keys with their columns' names and their age, cost by CPU, the line of an error in a script, and a draft that survives a reload.
The files in `examples/containers` were linted, but have never run under Docker or Kubernetes.
