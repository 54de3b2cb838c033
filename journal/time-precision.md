# `timestamp(p)`

**Problem.** Tables from `pg_dump` and from ORMs declare `timestamp(3)`, which was refused. Only the chosen option was built.

| option | |
|---|---|
| Accept it, and keep microseconds | Differs from PostgreSQL: two keys that are one there would be two here |
| Carry the precision through plans, as a `VARCHAR`'s length is | About ten places decide whether a zone applies by comparing a type with plain `TIMESTAMPTZ`. Each one missed, now or later, would compute in UTC with no error |
| **Only a table's field has it. A cast or an assignment calls `round_time`, which gives the plain type** | No operator or function changes. A query's column, and so that of a view or of `CREATE TABLE AS`, has the plain type |

`COPY` rounds as it parses. A `POST` or a source refuses extra decimals, as it does for a `NUMERIC`. The Java client's times are rounded by the node, except in a key:
the client orders writes by the keys that it sent, so two that became one could be saved in the wrong order.

`TimePrecisionTest` compares SQL writes, parameters and `COPY` with PostgreSQL, in two zones.
