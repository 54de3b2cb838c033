# Functions in a CHECK, and arrays of times

An independent tester (a model) found these before any release. `UserFunctionsTest` has them.

| how it showed | cause | fix |
|---|---|---|
| After a function was replaced, a `CHECK` or a `DEFAULT` kept its old body | A table stores bound expressions, and no dependencies | Such a call is refused with `0A000`. An index, which had the same gap, now depends on its functions |
| `timestamp(0)[]` kept fractions | Only a cast of one time rounded | A cast of an array rounds too |
| `concat` and `to_jsonb` of a `timestamptz[]` ignored the session's zone | They looked only for single times | They look at an array's elements |
