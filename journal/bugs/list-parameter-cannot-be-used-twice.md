# A list parameter could not be used twice

Found by an independent tester (a model) of the clients.

**How it showed.** `$1::int[] IS NULL OR id = ANY($1)` gave `42804`, as did `PREPARE p (INT[])` and `ANY ($2)` in a function. `id = ANY($1) ORDER BY array_position($1, id)` gave `42883`.

**Cause.** `ANY` took its parameter as a text, and kept the elements' type to itself.

**Fix.** `ANY` takes a true array too, and still looks up keys by its elements. A parameter that `ANY` has typed is an array in the rest of the statement. An untyped path of `#>` is a `text[]`.

**Test.** `WireTest.aListParameterIsAnArrayWhereverItIsUsed` and `scripts.sql`, which were seen to fail.

**Cost.** A driver that asks for the type of `#> $1`, such as asyncpg, must now be given a list, as with PostgreSQL.
