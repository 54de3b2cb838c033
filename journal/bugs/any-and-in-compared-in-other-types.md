# `ANY` and `IN` compared in other types than `=`

Found by two independent testers (models): one compared answers with PostgreSQL, and one tried other systems' bug reports.

**How it showed.** A `real` 0.1 equalled `ANY` of the `numeric[]` column `{0.1}`, but not its element. `fixed IN (varying, other)` was false where `fixed = varying` was true, and a `DELETE` took a wrong row.

**Cause.** `ANY` of a computed array took the common type of both sides, as `array_append` does. A list took one type for all its items, unless it mixed floats. And the quoted elements of an `ARRAY[...]` took the type of a `char(n)` beside them.

**Fix.** `Operands.pairComparedAs` picks the type for `=` and for `ANY`. A list that mixes a `char` with other texts, or a timestamp with other times, now follows the rule that floats had:
its constants get one type, and each other item is compared alone. Beside a `char`, an array of texts stays one. Only the binder changes, so an old `CHECK` keeps its meaning.

**Test.** Five lines of `arrays.sql` in `AgainstPostgresTest`, which were seen to fail. The new `RandomArraysTest` then found what the first fix had missed:
16777217 was `IN` a list of the `real` constants 9 and 16777216. Only the constants get the list's type, and the value meets them as it would an array.

**Cost.** None is known.
