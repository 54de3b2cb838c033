# Errors and counts showed rows that the user may not read

Found by an independent tester (a model) of users and grants, as three bugs.

**How it showed.** A user with no `SELECT` got the stored row from a merge that broke `NOT NULL`. An error under a granted plain view quoted a hidden view's key. `error_rows` told an owner present values after her revoke.

**Cause.** Each place asked about another relation than the one whose values it showed, or did not ask.

**Fix.** `Principal.told` replaces any error about a partial row for a user who may not read its table, over HTTP and for the Java client. The search for a cause skips views that she may not read, and `dunlin.queries` gives their counts as NULL.

**Test.** `HttpsTest.aWriterLearnsNoStoredValueAndAReaderLogsNothing` and `UsersTest.errorsAndCountsTellNothingOfRowsThatTheUserMayNotRead`.

**Cost and what else was tried.** Such a writer is not told which constraint failed. Requiring `SELECT` for a merge would have broken feeds, and Java writers from before an `ADD COLUMN`. She can still learn whether a merged row passes.
