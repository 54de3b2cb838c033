# `pg_dump` succeeded, and wrote definitions that meant something else

**Found by** an independent tester (a model) of the clients.

**How it showed.** A view lost its time zone and its column names, and read another column after renames. Defaults and checks came out as `current_date()` or `cast_in_zone(...)`.

**Cause.** The catalog gave a view's text as it was written, and an expression as `EXPLAIN` shows it.

**Fix.** `ExprSql` writes SQL's syntax. `pg_dump` empties its search path, and in such a session `PortableSql` binds each text again, in UTC, and compares the result with what is stored. If nothing matches, the dump fails with `0A000`.
A view whose inputs were renamed or have gained columns reads them through subqueries with the old names. That plan has another shape, so only its column types are compared.

**Chosen against.** A list of known mismatches would miss the next one. Failing in every session would break `\d+` for views that a reader can still use.

**What failed.** The first version refused `TIMESTAMP(0) DEFAULT localtimestamp` and `VARCHAR(40) DEFAULT gen_random_uuid()`, since it wrote the column's own conversion as a cast.

**Test.** `DumpTest` loads dumps into PostgreSQL, and was seen to fail.

**Cost.** Some dumps that were right now fail, such as of a check with a cast to `varchar(2)`. [Functions and grants](dump-leaves-out-functions-and-grants.md) came later. Dunlin still cannot load a dump. The refusals were [later replaced by a mark](schema-dump-fails.md).
