# A reader made every replica log her text

Found by an independent tester (a model) of users and grants.

**How it showed.** A user with only `SELECT` posted bad lines under a key, and their refusals were logged and kept for a day.

**Cause.** Privileges were checked only if some row was good.

**Fix.** A request with no good row needs a right to write too.

**Test.** `HttpsTest.aWriterLearnsNoStoredValueAndAReaderLogsNothing`.

**Cost and what else was tried.** None.
