# `POST /v1/sql` answers 200 for a write that it throws away

**Found by** independent testers (models) of the connectors and of the console.

**How it showed.** `BEGIN; INSERT ...` with no `COMMIT` got `200`, and nothing was saved.

**Cause.** Nothing asked whether a block was open when the request ended.

**Fix.** Such a request fails with `25000`.

**Tests.** `NamedWritesTest.aRequestThatLeavesItsTransactionOpenFails`.

**Cost.** None.
