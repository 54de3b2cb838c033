# An `INSERT` of a stored row succeeds

**Found by** an independent tester (a model).

**How it showed.** `INSERT INTO refunded VALUES (8); UPDATE accounts SET balance = balance + 50 ...`, sent twice, paid the refund twice. And a user who may only insert
could confirm a guess at a stored PIN, since only a wrong guess got `23505`.

**Cause.** It was by design, so that an `INSERT` with an unknown outcome could be sent again with no name. But the row cannot tell a retry from a second request.

**Fix.** From level 7 on, a stored key is a duplicate whatever its values, and so is a key that one statement has twice. Earlier levels keep their rule, since their
logs are replayed. So do tables with a revision column, where the revision says that two rows are one. Retries use a name or `ON CONFLICT DO NOTHING`.

**What had relied on it.**

- A transaction judges a batch of new rows by a recent read, and confirms a `23505` by a fresh one. It ran the whole load again for that, and would now have met the rows
  of its own first steps. Only the step that failed runs again.
- The gateway's own repeats did not: each piece has a name, and a shard gives its first outcome before it judges any row.
- The simulator's model, the plain writer and the set-up of `dunlin chaos`, and the retry loops of some tests.

**Tests.** `DuplicateKeysTest`, and `JudgeTest.onlyTheLogOfAnEarlierReleaseMayInsertAStoredRowAgain`. `RandomTransactionsTest` now inserts equal rows too.
