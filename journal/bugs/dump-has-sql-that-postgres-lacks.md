# A dump has SQL that PostgreSQL lacks

**Found by** a model that checked [the first fix to dumps](dump-means-something-else.md).

**How it showed.** `pg_dump` succeeded, and PostgreSQL refused its `TUMBLE`, `ASOF JOIN`, `QUALIFY`, `approx_count_distinct`, or an index on `at::date`.

**Cause.** PostgreSQL has none of these.

**What failed.** The dump was made to fail with `0A000` at such a definition, and at a table with a revision or a retention. That [broke dumps that had worked](schema-dump-fails.md), and made none load. It was undone.

**Test.** `dump_has_sql_that_postgres_lacks`, which is expected to fail.

## What is left

All of it. A retention or a revision has no form in PostgreSQL, and to leave one out would change what the table does with no sign. Windows and `QUALIFY` could be written as subqueries, which is untried.
A subquery with no alias is also written as it is, though PostgreSQL takes it only from 16 on.

An independent tester (a model) found two more, for which no fix was tried: `dump_of_a_rare_view_does_not_load`. A name such as `dunlin.s.pay` keeps its database.
And a [changed view](dump-of-a-changed-view-does-not-load.md) that groups by a key does not get the columns of an unused `WINDOW` added to its `GROUP BY`.
