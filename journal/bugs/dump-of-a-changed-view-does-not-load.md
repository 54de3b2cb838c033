# The dump of a view did not load after its input had changed

**Found by** a model that had seen each case once. A fixer (a model) reproduced them.

**How it showed.** After a rename or a new column, a view that groups by a primary key was marked `ONLY IN DUNLIN`. PostgreSQL refused one with `s.pay.net` as an invalid reference.
Views that call a function, read `ONLY pay` or two tables of one name, or count `t.*` in an outer join could not be stated either.

**Cause.** Such a view is [dumped over subqueries](dump-means-something-else.md) with the old names. A subquery has no primary key and no schema, and that text also lacked its functions' schemas.

**Fix.** While the stored text is bound for a dump, the binder notes what each qualifier means, and what each key decides. `SubqueryText` adds those columns to their `GROUP BY`, writes qualifiers without schemas, and counts a key's column in place of `t.*`.
A relation whose name another item of the query has too gets an alias such as `"s.pay"`.

| option | why not |
|---|---|
| Strip schemas from the text alone | A nearer item of that name would take the column, with no error |
| Rename columns by a list after the alias, which keeps the key | A list cannot hide a new column from `*` or `NATURAL` |

**Test.** Six cases of `DumpTest.aDumpMeansTheSame`, which failed before.

**Cost.** None outside a dump.

## What is left

PostgreSQL cannot group by `JSON`, so it refuses the view if the key decides such a column: `dump_groups_by_json`. That needs the list after the alias, with each `*` written out, which is untried.
