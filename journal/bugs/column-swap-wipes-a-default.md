# A change of type wiped a value that equalled the default

**Found by** an independent tester (a model) of the fixes of commits.

**How it showed.** One transaction inserted a row with a column's default. Another copied that column and dropped it. Both committed, and the row had NULL.

**Cause.** A default counted as no value, and the transaction's rows were widened past the fence before any shard saw them.

**Fix.** A draft remembers the narrowest table into which it has inserted. Its commit gets `40001` if a fence has come since.

**Test.** `SerialDefinitionsTest.aMigrationWipesNoValueThatEqualsTheDefault`.

**Cost.** Such a transaction is refused even if its rows had NULL in that column.
