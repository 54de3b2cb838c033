# The catalog's function replaced an older one of a user

**Found by** a model who read the code of [an earlier fix](users-object-replaces-the-catalogs.md).

**How it showed.** A call of a user's `pg_size_pretty` of format 7 went to the catalog's function, which gave NULL for every size.

**Cause.** A bare name of the catalog's never meant a user's function, and skipped the [check for a rival](built-in-function-replaces-a-users.md) too.

**Fix.** Such a call gets `0A000` until it names a schema, and the catalog's interpreter does not take it over. `pg_size_pretty` gives PostgreSQL's answer.
Running the user's function was rejected, since an analyst's `pg_cancel_backend` would answer the administrator again.

**Test.** `OldFunctionsTest` and `SystemNamesTest.sizesAreWrittenAsInPostgres`, which were seen to fail.

**Cost.** Those calls need a schema. A query of the catalog's tables still runs the catalog's function.
