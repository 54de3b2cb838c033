# A guarded division by zero in a subquery refused its view

**How it showed.** Random queries such as `CASE WHEN x <> 0 THEN (SELECT ... WHERE k = 6 / x) END` were refused where `x` came to the constant 0.

**Cause.** The check for failing constants runs on the plan, in which a subquery is a left join outside its `CASE`.

**Fix.** A division by zero in a left join's left key, or on its right side, counts as guarded. Rows that reach it are still in error.

**Test.** Only the random queries that found it.
