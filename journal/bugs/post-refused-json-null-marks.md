# POST refused the marks of the document null

Found by an independent tester (a model) of the fixes to SQL and to values.

**How it showed.** A row with `"_json_null:doc":true`, as subscriptions write it, was refused. So JSON Lines could not save the document `null`.

**Cause.** `POST` takes every field for a column.

**Fix.** It takes a mark that names one of the table's JSON columns, or an element of one. Any other is still an unknown column.

**Test.** `OutsideValuesTest.aPostedRowMayMarkTheDocumentNull`.

**Cost.** None.
