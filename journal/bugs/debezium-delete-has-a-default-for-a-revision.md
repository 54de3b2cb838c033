# A Debezium delete with no schema loses to its own row

**Found by** reading the code.

**How it showed.** The database has `rev bigint NOT NULL DEFAULT 5`, and the table here has that revision column with no default. A row of revision 9 is deleted there. Here it stayed, with no reject and no stall.

**Cause.** Under the default replica identity, Debezium fills the old row with the columns' defaults. Only the schema says what those are. Without it, `OldRevisions` guessed 0, 1 and the default here, and trusted any other value.

**Fix.** No value of such an event from PostgreSQL proves anything, since every column may have a default. If its revision is the stored row's, both readings agree, and the row goes. That is the usual case under `REPLICA IDENTITY FULL`.
Any other revision stalls the source. So does a higher one, whose tombstone would beat the key's next row.
A flattened delete, with `__deleted`, cannot name its database, and is judged in the same way. Any other event that names no database stalls if it would lose and has no value besides its key and revision. With other values it is a whole row, since only Debezium writes fillers, and it names its database.

**Test.** `CorrectionsTest.aDefaultThatOnlyTheDatabaseHasIsNotTakenForTheRevisionOfADelete`.

**What else was weighed.**

| option | why not |
|---|---|
| Ask the database's catalog for the defaults and the replica identity | It tells today's, and the event may be older |
| Ignore the revision of every delete with no schema | A delete that Connect sends again would take the key's newer row |
