# A migration that failed let a NULL into a NOT NULL column

**Found by** an independent reviewer (a model) of the design.

**How it showed.** A commit with `ADD COLUMN` and `DROP NOT NULL` failed in its backfill. Another session's `UPDATE` to NULL had succeeded meanwhile.

**Cause.** Shards took all fields of the prepared table, and not only the added ones.

**Fix.** From level 8, `AddedColumns.widened` appends only the new fields.

**Test.** `MigrationCasesTest.aPreparedCommitLiftsNoConstraint`.

**Cost.** Such a transaction's own rows must now pass the old `NOT NULL`s, as the manual always said.
