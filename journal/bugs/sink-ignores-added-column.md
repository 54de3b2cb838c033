# A sink ignored `ADD COLUMN`

Found by an independent tester (a model) of the connectors.

**How it showed.** The topic never got the new column's values, and after a restart only new records had it.

**Cause.** A table's subscription keeps its old columns, and the bookmark did not say which columns the topic has.

**Fix.** The bookmark has a digest of the columns and the key, and a writer whose table has other columns starts again. Another digest means a snapshot.

**Test.** `SinkTest.anAddedColumnReachesTheTopic`.

**Cost and what else was tried.** An old bookmark has no digest, so each sink writes one snapshot after the upgrade. That also mends topics that the other sink bugs have left wrong.
