# A transaction's `DROP TABLE` drops another session's new table

**Found by** an independent tester (a model) of the clients.

**How it showed.** During a long `COMMIT`, another session dropped and created the table. The commit then dropped the new one, with its rows.

**Cause.** The tables' ids were compared before the rows were saved, and the drop afterwards went by name.

**Fix.** `ChangeTables` goes by ids, and passes over a table that is gone.

**Tests.** `TransactionalDefinitionsTest.aDropAndARenamingAreMadeTogetherOrNotAtAll`.

**Cost.** None.
