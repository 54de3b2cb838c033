# A collation or a declared precision was lost on the way

Found by an independent tester (a model) of the gaps that the manual and the journal admit, and by two others who compared answers with PostgreSQL 15.

**How it showed.** `COLLATE "C"` was dropped by aggregates, windows, set operations, arrays, materialized views and `CREATE TABLE AS`. That statement also turned `TIMESTAMP(0)` into `TIMESTAMP`, dropped the scale of an array's element, and kept a scale that PostgreSQL drops if any cast in the text had the same two types. Later writes were rounded differently.

**Cause.** Both were guessed from the plan, which holds neither. It cannot tell a written cast from an added one, and its times have no precision.

**Fix.** The binder follows both for each value as it reads the text, in `Declarations`, which replaces three classes. A materialized view's text is bound again if it can matter. A table cannot keep a collation, so `CREATE TABLE AS` refuses one with `0A000`.

**Test.** `scripts.sql` and `unsupported.sql`. PostgreSQL corrected two guesses: `USING` takes the collation of the side that it shows, and a `RETURN` body ignores its caller's.

**Cost.** A read of a materialized view with a text column searches its text, and those beneath it, for `COLLATE`, and binds them again if that is there. Refusing such views was rejected, since the upgrade guide recommends them.
