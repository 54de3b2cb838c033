# The repeat of an old commit returned fewer columns

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A named transaction of `5074c773` gave `(1, 3, 500)` for `RETURNING *`. After the upgrade and a `DROP COLUMN`, its repeat gave `(1, 500)`.

**Cause.** Such a key has no digest, and `FirstReturning` looked only at the columns that the `RETURNING` reads now.

**Fix.** It gets `40003` if its `RETURNING` has a star, its table has a dropped column, and any table may have been altered since the write.

**Test.** `fixed/test_old_commits_repeat_returns_other_columns.py`.

**Cost.** Format 7 did not date its drops, so the column may in truth have gone before the write.
