# A read or a write got `42P01` for a name that always existed

**Found by** two independent testers (models), of commits and of the fixes to them.

**How it showed.** While transactions dropped and recreated a view, 58 of 370 reads failed. An `INSERT` failed during a copy, drop and rename.

**Cause.** A statement was bound again only after an outdated plan, and not after its relation was dropped.

**Fix.** It is bound again in both cases, and then finds the new relation or none. An `INSERT` that was held to go with others cannot be, and gets `40001`. A write whose idempotency key has been used on the dropped table keeps its error, since that key is tied to the table.

**Test.** `OvertakenStatementsTest`, in three cases.

**Cost.** None.
