# A transaction that copies a table and drops the old one loses both

**Found by** an independent tester (a model) of the write path.

**How it showed.** `BEGIN; CREATE TABLE new AS SELECT * FROM old; DROP TABLE old; COMMIT`, with the node killed during the `COMMIT`. Neither table was left.

**Cause.** The drops and the renamings were separate definitions. After the first, the cluster removed the copy as abandoned.

**Fix.** One new definition, `ChangeTables`, drops, alters and names tables, all or none.

**Tests.** `TransactionalDefinitionsTest.aDropAndARenamingAreMadeTogetherOrNotAtAll`.

**Cost.** A new kind of logged definition, with tag 21. A commit logs one definition where it logged several.

**Left.** A commit's rows and its definitions are still two steps. A fault between them gives `40003`, with the rows saved and no table dropped.
