# Rare forms of types gave other values

Found by an independent tester (a model) of SQL's answers, beside PostgreSQL 15.

**How it showed.** `65::"char"` gave `6`. A `json` path missed a value under an earlier duplicate key. A path of `char(3)[]` kept its padding. `nullif` of a `cidr` gave no `inet`. An inner `USING` gave 2 for 2.00.

**Cause.** Each was a rule of PostgreSQL's that had been overlooked.

**Fix.** `"char"` is refused with `0A000`. A path tries every member of a name, but not in the replay of format 7. A path is first cast to `text[]`. Two `cidr`s compare as `inet`, though a constant that is a network still looks up a key. An inner `USING` shows the first side that needs no conversion.

**Test.** `scripts.sql` and `unsupported.sql`.

**Cost.** An older view whose text has `"char"` cannot be bound again until it is replaced.
