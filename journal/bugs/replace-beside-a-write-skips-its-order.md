# A replace beside a write went live though its `ORDER BY` failed

**Found by** an independent tester (a model) of the core.

**How it showed.** The commit succeeded, and each read of the view got `22012`.

**Cause.** An earlier fix has the session judge such a replace, in the cluster's place. It counted the errors of the shown columns only.

**Fix.** It counts those of the sort columns too.

**Test.** `OvertakenStatementsTest.aReplaceBesideAWriteIsJudgedWithItsOrder`.

**Cost.** None.
