# A copy and a drop in one text were not guarded if the copy found no row

**Found by** an independent tester (a model) of the core.

**How it showed.** Another session saved a row between the two statements. The text succeeded, and the row was gone.

**Cause.** The last statement of a text ran alone if nothing waited before it, and what had been read was forgotten.

**Fix.** A definition that follows a write's read always goes through a commit.

**Test.** `OvertakenStatementsTest.aLastDropIsGuardedThoughItsCopyHasFoundNothing`.

**Cost.** None.
