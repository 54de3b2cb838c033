# Eight small wrong answers

Found by an independent tester (a model) of users, grants and SQL.

**How it showed.** `n IN (0, r)` and `r = ANY (ARRAY[0.1])` differed from `=`. `\s` missed the vertical tab. `-(9223372036854775808)` was a `NUMERIC`. `to_date` counted a letter beyond 16 bits twice. `#>> '{" 1"}'` gave NULL. `< ANY` missed a skipped time. A JSON parameter became `1E-7`.

**Cause.** Each had its own: one type for a whole list, RE2's class, a minus that stopped at a parenthesis, and so on.

**Fix.** Each follows PostgreSQL now. The three that are functions keep their old `Meaning` for replays.

**Test.** `queries.sql` and `TimeZonesTest`, beside PostgreSQL. The JSON parameter has no test.

**Cost and what else was tried.** A JSON parameter of `-0.0` still loses its sign.
