# A `write_id` is dropped in silence, and the repeat counts twice

**Found by** an independent tester (a model) of the write path.

**How it showed.** An error that `ROLLBACK TO` undid cleared the name. So did the error after which JDBC prepares a statement again by itself. And a block that wrote nothing passed its name on.

**Cause.** Every error cleared the name, and only a write used it up.

**Fix.** In a block the name lasts until the block ends, and no longer. Outside one, the two errors that drivers repeat by themselves leave it.

**Tests.** `RequestsTest.aNameOutlastsAnErrorThatIsRolledBackAndEndsWithItsBlock` and `aNameOutlastsTheErrorAfterWhichADriverPreparesAgain`.

**Cost.** A program that commits between its `SET write_id` and its write loses the name, as the manual always said.
