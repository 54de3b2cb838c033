# A view that was renamed and replaced twice kept its old name

**Found by** an independent tester (a model) who checked a record of requests.

**How it showed.** After the commit, a table that had taken the old name returned the old view's rows, and the view's subscriber stalled.

**Cause.** The second replace put back the catalog's entry from before the transaction, with its name. The new version then found nothing to take the place of.

**Fix.** From level 8 the entry comes back under the view's present name. Older logs replay as they did, and the upgrade then removes a past version that has the same origin as a later one, or a table's name (`CatalogVersionTest`).

**Test.** `SerialDefinitionsTest.aViewThatIsRenamedAndReplacedTwiceGivesUpItsName`.

**Cost.** None.
