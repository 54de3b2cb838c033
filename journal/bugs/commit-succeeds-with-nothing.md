# `COMMIT` reports success, and has saved nothing

**Found by** an independent tester (a model) of the write path.

**How it showed.** Another session began to build a view with the name of a pending `CREATE TABLE AS`. The `COMMIT` succeeded with a warning, and there was no table.

**Cause.** The renaming failed as an outdated plan, which ended the transaction. The session then ran the `COMMIT` again, as it does any statement with that error.

**Fix.** A name that a build has taken gives `42P07`, before any row is saved. A `COMMIT` is never run again.

**Tests.** `BuildsTest.aBuildShowsItsProgressAndIsCanceledInThreeWays`.

**Cost.** None.
