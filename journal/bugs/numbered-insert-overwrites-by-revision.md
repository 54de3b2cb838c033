# An `INSERT` with a serial key replaced a row in a table with revisions

**Found by** an independent tester (a model) of the fixes to commits.

**How it showed.** After a load with its own numbers, an `INSERT` that left out the key gave `INSERT 0 1` and replaced a loaded row. With a lower revision it gave `INSERT 0 0`, and the new row was gone.

**Cause.** Under a revision column, a shard takes each insert of a stored key for a correction. Only a `POST` told it which keys were generated.

**Fix.** An insert carries the runs of numbers that its key was given, in a new kind of mutation. One check in `Revisions` serves it and the `POST`. It also refuses a generated key that would lose to a tombstone, which both dropped in silence. Sending such an insert as a partial put needed no new record, but would have lost the rule that an `INSERT` may not give a stored revision other values.

**Test.** `IdentityTest.aNumberedKeyThatIsTakenFailsInATableWithRevisions`.

**Cost.** About 30 bytes for each such piece. In a key of several columns, a row that gives a number which the same statement also generates is treated as generated.

**What an independent tester (a model) of this fix found.** A generated key could still meet a given one of the same statement. That is refused too.
