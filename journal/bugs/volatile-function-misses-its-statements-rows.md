# A volatile function misses its statement's rows

**Found by** an independent tester (a model) of SQL's answers.

**How it showed.** With `next_no()` as `max(no) + 1`, an `INSERT` of three rows saved 1, 1, 1. PostgreSQL saves 1, 2, 3.

**Cause.** Volatility was ignored, and a statement reads one version.

**Fix.** The catalog keeps it. A write that may have several rows gets `0A000` if a volatile function reads its table, through any views or functions.
At first `UniqueKeys` alone judged the number of rows, and a one-row `VALUES` was refused.

**Not changed.** Format 7 did not keep volatility, so its functions count as `STABLE` until they are created again.

**Test.** `UserFunctionsTest.aVolatileFunctionNeverMissesItsStatementsRows`.

**Cost.** Such a write is refused even where its rows could not have mattered. `STABLE` allows it.
