# A commit that replaced and renamed a view stopped node after node

**Found by** an independent tester (a model) who checked a record of requests.

**How it showed.** After `CREATE OR REPLACE MATERIALIZED VIEW v` and `ALTER ... RENAME TO w` in one transaction, the first shard's owner exited, and so did each node that took its place.

**Cause.** Old and new query versions are paired by name. `ReplaceChecks` took it for granted that a later version has a partner.

**Fix.** `CatalogEdit` gives each replaced version the name that its successor ends up with. Only a view that has a partner is checked.

**Test.** `SerialDefinitionsTest.aViewIsReplacedAndRenamed`.

**Cost.** None.
