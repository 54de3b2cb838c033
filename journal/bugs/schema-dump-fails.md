# A dump of a schema failed, and others did not load

**Found by** an independent tester (a model) of the fixes to SQL.

**How it showed.** `pg_dump --schema-only` got `0A000` at a retention, a revision, `TUMBLE`, or a function that calls another. `5074c773` exits with 0 at each. The advice was to leave the object out, which `pg_dump` cannot do for a function.
Other dumps succeeded, and PostgreSQL refused a view that groups by a primary key, or a call of a function with `RETURN NULL`.

**Cause.** Two [earlier](dump-means-something-else.md) [fixes](dump-has-sql-that-postgres-lacks.md) refused whatever they could not state for PostgreSQL. The catalog told of no dependency on a primary key or a function. PostgreSQL takes a bare literal for a text.

**Fix.** A dump no longer fails at a definition. What PostgreSQL lacks is written as it is. What it might read otherwise starts with `ONLY IN DUNLIN` and the reason, which is a syntax error there. That includes `ASOF`, which it may take for an alias, and what the user has no rights to bind.
Calls of functions get their schemas, `pg_depend` lists functions and the keys that a grouping needs, and a bare literal is cast. The [extra check](dump-of-rows-fails-at-an-index.md) that carried a refusal is gone.

**Test.** `DumpTest`. Its cases that expected a refusal now expect a dump that PostgreSQL refuses. The tester had seen the three new cases that load fail.

**Cost.** An author learns that a dump does not load only when it is loaded, as in `5074c773`. A dump binds each grouped view once more.

## Views over quoted bodies

An independent tester (a model) found that this fix marked a view that calls a function `AS '...'` with a bare table's name, so its dump did not load. The check has no search path, and looked that name up too.
It now gives such bodies their stored inputs, since they are dumped as written. `DumpTest.aDumpHasFunctionsAndGrants` failed before.
