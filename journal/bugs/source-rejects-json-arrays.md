# No JSON array fitted an array column

**Found by** an independent tester (a model) of sources under migrations.

**How it showed.** Each row with `["a","b"]` for a `TEXT[]` was a reject.

**Cause.** The JSON went to SQL's parser as it was.

**Fix.** `JsonArrays` reads it by element. Arrays of decimals, times and bytes followed [later](json-changes-arrays-and-nulls.md).

**Test.** `FieldValuesTest.aJsonArrayFillsAnArrayColumn`.

**Cost.** None.
