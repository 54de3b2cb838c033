# The upgrade removed a leftover view that others read

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the upgrade every `DROP` gave `42P01`, and unrelated views were suspended.

**Cause.** An earlier fix made the upgrade remove the past version that format 7 could leave under a renamed view's old name. It did not look for readers.

**Fix.** A leftover with readers becomes a view of its own.

**Test.** `CatalogVersionTest.oneThatHasAReaderBecomesAViewOfItsOwn`.

**Cost.** None.
