# Good statements got errors that call them wrong

Found by independent testers (models) of reporting queries, of the clients and of SQL's answers, beside PostgreSQL 15.

**How it showed.** `inet + 1`, `avg(time)`, `array_ndims`, `string_agg` of `bytea` and others gave `42883`. `SET tags[2] =` gave `42601`, `'192.168.1'::cidr` and `'{a\,b}'` `22P02`, and a cast to a shorter `VARCHAR(n)[]` `22001`. `VARIADIC` was taken for a parameter's name.

**Cause.** What is missing was listed by hand, and the lists had not grown with the types.

**Fix.** Any function name of PostgreSQL's catalog that is missing gets `0A000`, and so do the missing forms and syntax. Times are summed as intervals. The texts and the cast are read as in PostgreSQL, though not in the replay of format 7.

**Test.** `PostgresCallsTest` tries each operator and function that PostgreSQL's catalog lists for our types. It also found that `array_agg` of an array gave `XX000`. `scripts.sql`, `unsupported.sql` and `MeaningsTest` have the rest.

**Cost.** None is known.
