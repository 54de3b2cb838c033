# A transaction outlived its new table

**Found by** an independent tester (a model) who checked clients' records under faults.

**How it showed.** A node was paused for 2 to 4 s while a transaction of its had a new table. The transaction's next read of that name gave another table's rows, or `42P01`. No commit of it succeeded. `5074c773` has it too.

**Cause.** Other nodes drop the uncommitted relations of a node that does not serve. The session was not told, and bound names by what was left.

**Fix.** Whenever the catalog changes, `PendingDefinitions` checks that all that it has made is still there, and gives `57P03` otherwise. Going by the connection's tenure was weighed, but a node can stop serving within one.

**Test.** `TransactionalDefinitionsTest.aTransactionWhoseNewTableWasDroppedReadsNoOther`, and the tester's script.

**Cost.** A look at the catalog's holders when it changes, in transactions with definitions.
