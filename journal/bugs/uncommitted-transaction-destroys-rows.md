# A transaction that never commits drops tables, or makes rows expire

**Found by** two independent testers (models), of the write path and of the limits that the docs admitted.

**How it showed.** `BEGIN; DROP TABLE t; CREATE TABLE t (...)`, a failing `INSERT` and a close left `t` empty. Every other table that the transaction had dropped went too. A `GRANT` did the same, and a shorter retention removed rows at once.

**Cause.** A definition that needed a dropped name made all the pending drops take effect. `ALTER TABLE` never waited.

**Fix.** No drop is made early. A `CREATE TABLE` of a dropped name is staged, as `CREATE TABLE AS` is. A retention that could remove rows waits for the commit. Any other definition that needs the drop is refused in a block.

**Tests.** `TransactionalDefinitionsTest.aTableThatIsDroppedAndCreatedAgainChangesOnlyAtTheCommit`, `noOtherDefinitionMakesADropTakeEffect` and `aRetentionThatCouldRemoveRowsWaitsForTheCommit`.

**Cost.** A block that drops a table, creates it again and puts a view or a grant on it now needs a `COMMIT` between. An `ALTER TABLE` in a transaction takes one more round trip.

**Chosen against.** Refusing outside a block too. That would break every set-up script that is sent as one text, so there such a definition commits the statements before it, as `SHOW last_version` does.
