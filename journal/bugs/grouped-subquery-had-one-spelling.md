# A grouped subquery had to be spelled alike

**Found by** a model that read the code.

**How it showed.** `SELECT (SELECT n FROM t o ...) ... GROUP BY (SELECT o.n FROM t o ...)` got `42803`.

**Cause.** Subqueries were matched by their words.

**Fix.** `Spellings` matches them by their syntax trees. It leaves out brackets, optional words, needless quotes, the form of a cast, and a qualifier without which the name would find the same column.

**Test.** Five lines of `scripts.sql`. The first three were seen to fail, and the others hold that look-alikes stay apart.

**Cost.** The binder keeps the scope of each column's name until the statement is bound.

## What is left

Other spellings still differ: a table with and without its schema, two names of a type, or `*` and its columns. That is `grouped_subquery_must_be_spelled_alike`.
Comparing plans would cover them, and was considered but not tried. It would plan each subquery twice, and under `ROLLUP` it would blank some that PostgreSQL takes for different keys.
