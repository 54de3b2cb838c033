# `ARRAY[amount, score]::numeric[]` saved 123457 for 123456.78

Found by an independent tester (a model) who compared answers with PostgreSQL.

**How it showed.** Beside a `real`, a `numeric` lost its cents. `ARRAY[day, '2027-01-05 18:30']::timestamp[]` gave midnight, and `ARRAY[id, day]::text[]` got `42804`.

**Cause.** The elements were first brought to a common type, and the array was cast afterwards. PostgreSQL casts each element directly.

**Fix.** `ArrayValues.listedAs` gives each element the cast that it would get alone. Only the binder changes, so replays and stored `CHECK`s are as they were.

**Test.** Three lines of `arrays.sql` in `AgainstPostgresTest`, which were seen to fail.

**Cost.** None is known.
