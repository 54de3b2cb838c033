# A Java writer cut a key to a length that its column no longer had

**Found by** an independent tester (a model) of the clients and connectors. The [fix for trailing spaces](java-client-refuses-trailing-spaces.md) had caused it.

**How it showed.** A `TableWriter` from before `VARCHAR(3)` was widened to `VARCHAR(9)` upserted the key `'abc  '`, and overwrote the row of `'abc'`.

**Cause.** `JavaValues` cut spaces by the length that the writer knew. It did so in any column, and also for a batch.

**Fix.** The client cuts no `VARCHAR`. Such a value gets `22001`, like any other that is too long for the type that the writer knows. The spaces of a `CHAR` do not count, and are still cut.
To refuse only keys was weighed. Other columns would still have lost spaces that fit, with no sign.

**Test.** `CellsTest.aVarcharIsNeverCutSinceItMayHaveBeenWidened`. It failed without the fix. The tester's script passes with it.

**Cost.** The [refusal](java-client-refuses-trailing-spaces.md#what-is-left) of `5074c773` is back for `VARCHAR`.
