# Comparing types as keys and under views

`RandomArraysTest` compares only one-off queries with PostgreSQL. `RandomTypedViewsTest` takes the same families of types to three real nodes: as primary keys, in indexes, joins, groups and windows,
in functions of both forms, in two schemas, and in materialized views under random writes. Rows and error codes must agree. The only refusal that it accepts is that of a type as a primary key.

Both were copied into `5074c773`, and both fail there. The first stops at an internal error. The second lists 156 differences, many of which follow from earlier ones. They include a quoted function that reads another schema's table.

`-Dseed` and `-Dpasses` choose other and longer runs.
