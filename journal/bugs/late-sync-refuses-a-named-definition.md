# A named `CREATE TABLE AS` is refused if its `Sync` comes late

**Found by** an independent tester (a model) of the fixes of lone writes.

**How it showed.** With a `Flush`, and the `Sync` 0.15 s later, it got `0A000`. With both in one packet it worked, and so did both at `89464723`. `DROP TABLE` and a shorter retention had the same fault.

**Cause.** A statement with no `Sync` behind it waits for a commit, and every definition that waits was refused under a name.

**Fix.** Outside a block one named definition may wait, if nothing else does. Its try stays open, and takes its ticket at the commit. A write or a definition that follows it is refused in its place, and then neither is made.

**Tests.** `NamedDefinitionsTest.itWaitsForASyncThatComesLate` and `noWriteSharesItsTransaction`.

**Cost.** A column that is added together with a shorter retention waits too. An independent tester (a model) of this fix read the table without it in the same request, so such a read is refused (`noReadLacksAColumnThatWaits`).

**Chosen against.** Making it at once, as the release did. A later error in the pipeline would then leave a table dropped by a transaction that did not commit.
