# A delete without its privilege fails the upserts that were gathered with it

**Found by** an independent tester (a model) of the clients.

**How it showed.** A `TableWriter` of a user with `INSERT` and `UPDATE` gave `42501` for every row near a delete.

**Cause.** The client looked for the bad rows of a refused write only after errors of data.

**Fix.** It halves a denied write too, until a part has only upserts or only deletes.

**Test.** `UsersTest.aDeleteThatIsDeniedFailsNoUpsertBesideIt`.

**Cost.** Up to two requests for each row, if upserts and denied deletes alternate.
