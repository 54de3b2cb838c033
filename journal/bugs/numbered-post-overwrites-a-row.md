# A `POST` that leaves out a serial key overwrites a saved row

**Found by** an independent tester (a model) of the write path.

**How it showed.** Rows were loaded with their ids. A `POST` of a row with no id got the number 1 and the status 200, and replaced row 1.

**Cause.** Every posted row is an upsert, and was numbered only afterwards.

**Fix.** The row's shape marks a generated key. Its shard refuses the request with `23505` if a stored row, or another row of the request, has that key. No old log has the mark, so replays need no level.

**What is left.** In a table with a revision column, an `INSERT` with a generated key still meets a stored row by its revision.

**Test.** `NumberedPostsTest`, whose six cases failed. `Format7Test` replays such an overwrite of the last release.

**Cost.** Such a `POST` is now tried on its shards first, also with `?partial=replace`. That was not timed.
