# A dump left out functions and grants

**Found by** the author (a model) of [the first fix to dumps](dump-means-something-else.md).

**How it showed.** `pg_dump` succeeded, and its output had neither.

**Cause.** `pg_proc` was empty, and each access list was NULL.

**Fix.** `DumpedFunctions` and `DumpedGrants` fill them for a dump. A quoted body is written as it is. Any other is checked as a view's text is, and written as `BEGIN ATOMIC`.
Refusing every dump with a function was rejected, since most can be stated exactly.

**What failed.** `pg_dump` prepares its query for a function with a parameter of type `oid`, which `PREPARE` refused.

**Test.** `DumpTest.aDumpHasFunctionsAndGrants` loads them into PostgreSQL.

**Cost.** A dump fails at a function that calls another in its `RETURN`, or depends on another zone. Loading one needs its users, or `--no-acl`. Such dumps [no longer fail](schema-dump-fails.md).

**What is left.** The catalog names one owner for everything, so a real owner only gets a grant. As in `dunlin.grants`, only an administrator sees the grants of others.
