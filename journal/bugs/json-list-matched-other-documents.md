# A list parameter matched other documents

Found by an independent tester (a model) of the fixes to SQL and to values.

**How it showed.** Over HTTP, `doc = ANY($1)` read `["17"]` as the number 17, so a `DELETE` took the wrong row. `["a"]` and `[[1]]` got `22P02`.

**Cause.** Such a list is held as `TEXT`, and its elements were read by that type.

**Fix.** A prepared statement keeps the element types, and the endpoint reads by those.

**Test.** `OutsideValuesTest.aListThatIsComparedWithDocumentsHoldsDocuments`.

**Cost.** A client that sent the texts of documents in such a list must send the documents.
