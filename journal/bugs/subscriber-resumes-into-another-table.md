# `AFTER` resumes into another table, with a silent gap

**Found by** an independent tester (a model) of the write path.

**How it showed.** A transaction dropped a table and made another of its name. A subscriber that resumed kept the old rows, and never got the new ones.

**Cause.** A staged table kept its first version when it got its name, so a version of the old table passed for one of its own.

**Fix.** A table's versions begin where it gets its name. `AFTER` an earlier one gives `72000`.

**Tests.** `TransactionalDefinitionsTest.aCommitDropsAndNamesInOneVersionAndNobodyResumesAcrossIt`.

**Cost.** None.
