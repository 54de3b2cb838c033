# A request was refused, and yet committed

**Found by** an independent tester (a model) of membership changes.

**How it showed.** One text had an `ALTER TABLE`, an `INSERT` and `SHOW last_version`. Under a short `statement_timeout`, 133 of 134 requests that got `57014` were saved, so a resend counted twice. Faults did the same with `57P03`.

**Cause.** `SHOW last_version` commits the statements before it, and was then bound again, which could time out. More widely, an error after a commit kept its own SQLSTATE, with only a warning. HTTP had its own list of the states to turn into `40003`.

**Fix.** `Session.asAnswer` is the one rule, for both PostgreSQL protocols, fatal errors and HTTP: once a request has saved anything, its error is `40003`, and names the cause. `SHOW` is no longer bound again.
Reading that code showed the opposite risk too. A commit with rows whose definitions were overtaken failed with the `40001` that means "bind again", after which `SHOW` would succeed with nothing saved. That failure is now a conflict, which reaches the client.

**Test.** `TransactionalDefinitionsTest.aRequestThatHasCommittedIsNeverRefused`.

**Cost.** Unlike in PostgreSQL, the one text `BEGIN; INSERT ...; COMMIT; SELECT 1 / 0` gives `40003`, and `22012` only in its message.
