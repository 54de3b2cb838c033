# A dump had SQL that PostgreSQL lacks

**Found by** a model that checked [the first fix to dumps](dump-means-something-else.md).

**How it showed.** `pg_dump` succeeded, and PostgreSQL refused its `TUMBLE`, `ASOF JOIN`, `QUALIFY`, `approx_count_distinct`, or an index on `at::date`.

**Cause.** Each text was checked only by Dunlin's own binder.

**Fix.** `PostgresGaps` looks for Dunlin's own syntax and functions, and for terms of an index that PostgreSQL does not call immutable. The dump then fails with `0A000`. So does one of a table with a revision or a retention.

**Test.** `DumpTest`, and the known issue's script, which now passes. `aWindowedViewNamesItsTablesSchema` expected `TUMBLE` in a dump. Its successor expects the refusal, with the same text in it.

**Cost.** A dump that was only read, and never loaded, now fails at these too. A subquery with no alias is still written, though PostgreSQL takes it only from 16 on.
