# A fault tells a transaction that its new table was dropped

**Found by** an independent tester (a model), on nine real nodes, two of which were voted out and came back.

**How it showed.** A transaction created a table and added its primary key. Its next `INSERT` of one row got `42P01`, which no client sends again. A fault may give only `57P03` and the like. Nothing was saved.

**Cause.** The cluster drops the uncommitted tables of a node that is out of service. Other statements then look at the transaction's catalog, which reports that as `57P03`.
An `INSERT` of one row is held, to be saved with those after it. When its table had gone meanwhile, it looked only at the committed catalog. The added key had no part in it.

**Fix.** It looks at the transaction's catalog first.

**Test.** `TransactionalDefinitionsTest.aWriteWhoseNewTableIsDroppedMeanwhileBlamesTheFault`. On real nodes the window is short: 131 more such transactions were ended by faults before the fix, and all got a right error.
