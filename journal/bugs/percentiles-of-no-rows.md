# Percentiles of no values gave `{NULL,NULL}`

Found by an independent tester (a model) who tried other systems' bug reports.

**How it showed.** `percentile_cont(ARRAY[0.5, 0.99])` over no rows or only NULLs passed `IS NOT NULL`. PostgreSQL gives NULL.

**Cause.** The binder made an array of one percentile for each fraction, whatever the count.

**Fix.** The array is made only if some value is counted.

**Test.** Three lines of `arrays.sql` in `AgainstPostgresTest`, which were seen to fail.

**Cost.** One more count for each group of such a `percentile_disc`.
