# A subquery cannot read a column that a grouped primary key decides

**Found by** a fixer (a model) who tried [dumps of grouped views](dump-of-a-changed-view-does-not-load.md).

**How it showed.** `SELECT id, (SELECT count(*) FROM t o WHERE o.id = t.n) FROM t GROUP BY id` gets `42803`, as in `5074c773`. PostgreSQL 15 answers it.

**Cause.** `SelectBinder.dependents` adds the decided columns that the outputs read. It sees a subquery's symbol there, and not the columns that the subquery reads.

**Test.** `grouped_key_misses_a_subquery`, which is expected to fail.

## What is left

All of it, and no fix was tried. `Symbols.isReadBySubquery` also counts subqueries of `WHERE`, so using that would change the plans of views that work. Each subquery needs its own list of outer columns.
