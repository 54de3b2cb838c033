# A name covers only the first of the statements that are sent together

**Found by** an independent tester (a model) of the write path.

**How it showed.** A text with a debit and a credit was sent twice under one name. The credit counted twice.

**Cause.** A named write always ran alone, and used the name up.

**Fix.** A named write that is not the last of its request begins a named transaction, which the request or the next `SET write_id` ends. If asking for the version has ended it, a later write with no name is refused.

**Tests.** `RequestsTest.aNameCoversAllTheWritesThatAreSentTogether` and `noWriteRunsWithoutTheNameOfItsRequest`.

**Cost.** A named write in the middle of a pipeline now reads its rows first, and can get `40001`. Not measured.

**Wrong guess.** At first every named write that was not last became a transaction. Then `SET write_id; UPDATE; SHOW last_version` was no repeat of the same `UPDATE` alone, which a test showed. So a text is looked at one statement ahead.
The first guard also ended at each `COMMIT`, and missed blocks and the repeat of a `CREATE TABLE AS`, as a tester of the fix showed. It now lasts for the request: `RequestsTest.noWriteFollowsTheEndOfItsTextsName`.
