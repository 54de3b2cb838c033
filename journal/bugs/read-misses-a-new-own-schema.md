# A read missed its user's new schema

**Found by** a fixer (a model) who read the code.

**How it showed.** A read was bound on a node that had not heard of the user's own schema. It then ran at a version that had the schema, and gave the rows of the table in `public`.

**Cause.** A read checks afterwards that the names it tried still mean the same. The path had left that schema out, so its name was not among them.

**Fix.** That check also compares the search path, and binds the statement again if it has changed.
A write cannot miss a schema whose creation was confirmed before it, by the code: a definition is confirmed only once every owner and guest has it, and a node that was neither meanwhile refuses the writes of its old connections.

**Test.** `OvertakenStatementsTest.aReadFindsTheUsersOwnSchemaThatItsNodeHadNotHeardOf`, which failed before.

**Cost.** Each read works out its search path once more.
