# Harmless definitions of others discarded a commit's backfill

**Found by** two independent testers (models), of commits and of the limits that the manual admits.

**How it showed.** A migration of 3 s had not ended after 60 s beside three new plain views a second. A migration of an unrelated table failed a `COMMIT` with `40001`.

**Cause.** A commit was decided with its steps as they were bound before its backfill. A new reader of the table, or any other migration, made those outdated.

**Fix.** The steps are bound again after the backfill, and are used if they come to the same queries. The other way was to make new views wait for the migration. That would have held analysts up for a whole backfill, and changed a rule of the catalog.

**Test.** `OvertakenStatementsTest.aMigrationKeepsItsBackfillWhenPlainViewsComeMeanwhile`.

**Cost.** One confirmation of the catalog for each prepared commit.
