# An array parameter lost its type

Found by an independent tester (a model) of users, grants and SQL.

**How it showed.** A `timestamptz[]` matched a `TIMESTAMP` by its digits, `body - $1` removed no key, and an element lost a wide space.

**Cause.** An array was held as text with no type, and was stripped of Unicode's spaces.

**Fix.** The statement carries its arrays' declared types. Other uses are refused, only ASCII's spaces are stripped, and a `bpchar` loses its padding.

**Test.** `SavedValuesTest.anArrayParameterHasTheTypeThatWasDeclared`, and `queries.sql`, beside PostgreSQL.

**Cost and what else was tried.** A parameter that is declared `json` is still normalised on its way into a `TEXT`.
