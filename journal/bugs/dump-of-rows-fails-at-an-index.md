# A dump of rows failed at an index

**Found by** a model that checked [the first fix to dumps](dump-means-something-else.md), which caused it.

**How it showed.** `pg_dump --data-only` got `0A000` for a table with an index that depends on a time zone.

**Cause.** `pg_dump` asks for each index's definition even if it will write none.

**Fix.** That question is always answered. The refusal moves to one that only a dump of definitions asks: for a table, the text of one more `CHECK`, and for a view, its query.
Writing the index with `AT TIME ZONE` was rejected, since it would leave every other index that has no exact form.

**Test.** `DumpTest.aDumpOfRowsNeedsNoDefinition`, and the known issue's script, which now passes.

**Cost.** A session with an empty search path sees that check in `pg_constraint`, and binds each index when it reads `pg_class`. That check [has gone since](schema-dump-fails.md), with the refusal.
