# A misspelled field beside a path was lost

**Found by** an independent tester (a model) of the connectors.

**How it showed.** With `paths = 'amount: money.amount'`, a value in `money.amuont` was saved as the default.

**Cause.** The field's whole path was compared with the column's name.

**Fix.** It is also compared with the step of each path that it stands beside.

**Test.** `MigratedSourceTest.aMisspelledFieldBesideAPathIsNotIgnored`.

**Cost.** None.
